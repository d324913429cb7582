# One failed `stat` deleted a sound store

Status: fixed

**How it showed.** An independent test of disk faults made one `stat` fail with EIO at a start. The device removed its store, with 30 acknowledged writes, and logged nothing.

**Cause.** `Store::open` took any error for an absent file. So did three calls in the repair, and SQLite's own test for a journal.

**Fix.** Every file operation goes through `drive.rs` and `system.rs`, where only `NotFound` means absent. The files beside the store follow the same rule.

**Test.** The sweep in `crates/store/src/sweep/mod.rs` fails each file operation in turn. `starting_after_a_kill_then_committing_and_folding` covers this one.
