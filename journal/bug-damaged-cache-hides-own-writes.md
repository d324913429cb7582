# Damage to its cache makes a lone handheld hide its intact writes

Status: open, tried

**How it showed.** It is what remains of [a wider bug](bug-repair-hides-own-records.md), which an independent test of disk faults found. If damage that parity cannot undo takes a cached record, a row of state, or a write that no hub has taken, the handheld shows its own records only once it meets a hub. This matters only if those writes depend on something that it was shown by others.

**Cause.** The repair then drops the cache, and a salvaged write is shown only once a log has placed it after all that it depends on.

**Fix.** None yet for these rows. We made the device keep its cache through all other damage. Keeping it when one of its own rows is lost also needs the device to hide the records that were about the lost one, and to ask a hub which record that was. Without those it could show an older version, which is worse than showing none.

**Test.** `known_bug_a_handheld_whose_cache_is_damaged_hides_its_intact_writes_until_it_meets_a_hub` in `crates/replica/src/salvage/tests.rs` is expected to fail.
