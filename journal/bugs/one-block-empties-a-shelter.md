# The loss of a root page emptied a shelter

Status: fixed

**How it showed.** An independent test of the operator's tasks lost the block at byte 4,096 or 8,192. The repair rescued nothing, and deleted the original with 300 intact reports.

**Cause.** The rescue reached rows only by SQLite's search from the roots.

**Fix.** The rescue parses pages itself (`repair/btree.rs`). Where a tree is broken, it also takes the pages of that kind that are not free. A long value is found by its id in any page, and checked by its row's checksum. A long value whose key was in the lost page is kept too, up to 256 MB of them, if its own pages are sound. The replica takes it back if it is an entry, a slice or a parcel, since those say what they are.

**Test.** `a_lost_block_costs_only_the_rows_that_are_in_it_even_if_it_is_a_root` in `crates/store/tests/store.rs`. `long_values_whose_keys_are_lost_are_handed_to_whoever_rebuilds_the_store` is beside it, and `entries_slices_and_parcels_are_taken_back_without_their_keys` is in `crates/replica/src/salvage/tests.rs`. The test of each page in `crates/node/src/recovery.rs` no longer leaves out the roots.
