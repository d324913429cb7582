# Damage to its state makes a lone handheld hide its intact writes

Status: open, tried

**How it showed.** It is what remains of [a wider bug](bug-damaged-cache-hides-own-writes.md). If damage that parity cannot undo takes a handheld's cut, its write cursor, a page of its cache's journal, the store's byte counts, its newest commits, or a write that is in no intact log, the handheld shows its own records only once it meets a hub. This matters only if those writes depend on something that it was shown by others.

**Cause.** Those rows say what the cache is as of, and what the device has shown and written since. Without them it cannot tell whether a cached record is the newest version that it has shown.

**Fix.** None for these rows. We made the device keep its cache through all other damage. Keeping it here too could show an older version, which is worse than showing none.

**Test.** `known_bug_a_handheld_whose_state_is_damaged_hides_its_intact_writes_until_it_meets_a_hub` in `crates/replica/src/salvage/tests.rs` is expected to fail.
