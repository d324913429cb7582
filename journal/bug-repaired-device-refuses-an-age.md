# A repaired device refuses an edit that sets an age

Status: open, not tried

**How it showed.** While a laptop waited for what damage had taken, an edit with "alive" and an age was answered "catching up". It
was found by an independent test of the last fixes.

**Cause.** [The fix for stocktakes](bug-repaired-laptop-takes-a-hand-out-twice.md) caused it. Any number may be a count, and the
device cannot tell which fields its lost updates added to.

**Fix.** None. We kept that fix, since a wrong count is worse than a clear refusal.

**Test.** `known_bug_a_repaired_device_takes_an_edit_that_sets_a_number_which_is_no_count` in
`crates/replica/src/salvage/rollback.rs`.
