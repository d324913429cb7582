# One failed read of the log lost every write in it

Status: fixed

**How it showed.** An independent test of disk faults made one read of `store.db-wal` fail at a start, and 30 of 30 writes were lost.

**Cause.** Mending took the failed read for a block of zeros, and "rebuilt" those zeros over the sound block.

**Fix.** A failed read is tried again. A block counts as lost only if it fails three times while the drive takes writes and reads other blocks. Any other error stops the start.

**Test.** `starting_after_a_kill_then_committing_and_folding` and `mending_a_block_of_the_database_or_of_the_log` in `crates/store/src/sweep/mod.rs`.
