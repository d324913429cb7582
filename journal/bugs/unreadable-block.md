# A block that the drive could not read was never mended

Status: fixed

**How it showed.** An independent test of disk faults made one block give EIO until it was written again. The handheld would not start.

**Cause.** Only damage led to mending, and a read error is not damage.

**Fix.** A start that fails also tries mending, which writes only pages that pass their old checksums. A block that parity cannot rebuild is given up only by `verify --repair`, or by a running device that has met such failures for ten minutes.

**Test.** `a_block_that_cannot_be_read_is_rebuilt_from_parity` and `a_block_that_cannot_be_read_or_rebuilt_is_given_up_only_when_asked` in `crates/store/src/sweep/mod.rs`.
