# Repairing a large store that was over half full threw most of it away

Status: fixed

**How it showed.** An independent test of the operator's tasks lost one block of a 639 MB store with a capacity of 1 GB. After the repair, 40 of 300 sampled reports were whole.

**Cause.** Rows that did not fit beside the damaged store waited in memory, and beyond 256 MB they were dropped.

**Fix.** The same as for [a kill during a repair](killed-during-a-repair.md). No intact row is ever dropped: a repair that cannot make room stops, and says how much it needs.

**Test.** `a_full_store_with_large_pages_is_repaired_inside_its_cap` in `crates/store/tests/store.rs`, and the sweep. Neither is large enough to reach the old limit of 256 MB, which no longer exists.
