# The loss of a root page emptied a shelter

Status: fixed

**How it showed.** An independent test of the operator's tasks lost the block at byte 4,096 or 8,192. The repair rescued nothing, and deleted the original with 300 intact reports.

**Cause.** The rescue reached rows only by SQLite's search from the roots.

**Fix.** The rescue parses pages itself (`repair/btree.rs`). Where a tree is broken, it also takes the pages of that kind that are not free. A long value is found by its id in any page, and checked by its row's checksum.

**Test.** `a_lost_block_costs_only_the_rows_that_are_in_it_even_if_it_is_a_root` in `crates/store/tests/store.rs`. The test of each page in `crates/node/src/recovery.rs` no longer leaves out the roots.
