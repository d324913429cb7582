# One failed read made a handheld rebuild a sound store

Status: fixed

**How it showed.** An independent test of disk faults failed one read at a start. The handheld then could not read its own 20 sightings.

**Cause.** The check of the pages reported a read error as damage, and recovery went on to a repair without verifying when nothing had been mended.

**Fix.** A read error is a failure, and recovery always verifies before it repairs.

**Test.** Each test of the sweep in `crates/store/src/sweep/mod.rs` checks that a store is rebuilt only if it was damaged.
