# A repair took read errors for damage

Status: fixed

**How it showed.** An independent test of disk faults made reads fail partway through a repair, which then deleted the original with 59 intact writes.

**Cause.** The rescue counted any error from SQLite as a broken part of the tree.

**Fix.** The rescue reads pages itself, and any error stops it with the damaged store still in place.

**Test.** `repairing_a_small_store` and `repairing_a_large_store` in `crates/store/src/sweep/mod.rs`.
