# A page of zeros counted as sound

Status: fixed

**How it showed.** In a test from outside, a laptop's list of free pages was zeroed. `verify` said "Sound", long writes failed, and the device logged "repaired" 488 times before its ten-minute fallback rebuilt the store.

**Cause.** SQLite need not write a free page, so every check excused zeros. It relied on SQLite to reject a zeroed page that was in use, but `verify` walks only the rows. The repair trusts `verify`.

**Fix.** `verify`, the check at a start and the scrub all walk the free list, and excuse zeros only in a leaf that it names (`crates/store/src/free_list.rs`). The list must also have the length that the first page gives. Zeroed parity is mended like other damaged parity.
Damage that comes back after three checks in a row have found nothing forces a rebuild, so a cause that no check sees costs seconds.

**Test.** `verify_passes_a_page_of_zeros_only_if_it_is_a_free_leaf` zeroes each page in turn, at both page sizes. It and `a_zeroed_page_that_nobody_reads_is_found_in_a_large_store` are in `crates/store/tests/store.rs`. `damage_that_comes_back_after_every_check_forces_a_rebuild` is in `crates/node/src/recovery.rs`.
