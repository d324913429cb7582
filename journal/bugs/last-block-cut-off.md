# A small store's last block was not mended if it was cut off

Status: fixed

**How it showed.** An independent test of the operator's tasks shortened a handheld's `store.db` by one block. The store was rebuilt with a gap, though parity could have mended it.

**Cause.** Mending looked only at the pages within the file's present length.

**Fix.** It also asks the parity for the pages that would follow the end.

**Test.** `the_last_block_of_a_small_store_is_put_back_when_it_has_been_cut_off` in `crates/store/tests/store.rs`.
