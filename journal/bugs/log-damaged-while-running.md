# A block of the log that was lost while the device ran was folded into the database

Status: fixed

**How it showed.** An independent test of disk faults zeroed one block of the log and stopped the device cleanly. It lost 30 of 30 writes.

**Cause.** SQLite checks frames only when it recovers a log. A folding copied the damaged frames, and gave them fresh page checksums.

**Fix.** The layer under SQLite remembers a checksum of each page that it writes to the log, and checks every read. A mismatch is damage, so the log stays, and its parity mends it.

**Test.** `a_block_of_the_log_that_is_lost_while_the_store_is_open_is_never_folded_in` in `crates/store/tests/store.rs`.
