# Damage to its cache makes a lone handheld hide its intact writes

Status: fixed

**How it showed.** It is what remained of [a wider bug](repair-hides-own-records.md), which an independent test of disk faults found. If damage that parity could not undo took one cached record, or any row of its state, log or index, a handheld showed its own records only once it met a hub.

**Cause.** The repair dropped the whole cache, and a salvaged write is shown only once a log has placed it after all that it depends on.

**Fix.** A handheld's view does not depend on its log, so damage to the log now starts only the log again. Damage to the cache hides only the lost records and those that are about them, until a hub sends copies (`crates/replica/src/member/damage.rs`). The device asks its hub to list what it has written, since it may have no trace of a lost record, and until then does not show an edit with no copy as a version. If rows of its state are lost, it assumes that it has shown all of its view, and any record that was known then. [Damage to the few rows that say what the cache is as of](damaged-state-hides-own-writes.md) still empties it.

**Cost.** Three new rows of state. Records that the device had released come back with the rest.

**Test.** `a_handheld_whose_cache_is_damaged_shows_its_intact_writes` in `crates/replica/src/salvage/tests.rs` failed before the fix. The tests in `crates/replica/src/member/damage.rs` cover what stays hidden, and how it comes back.
