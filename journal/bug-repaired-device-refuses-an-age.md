# A repaired device refused an edit that set an age

Status: fixed

**How it showed.** While a laptop waited for what damage had taken, an edit with "alive" and an age was answered "catching up". It was found by an independent test of the last fixes.

**Cause.** [The fix for stocktakes](bug-repaired-laptop-takes-a-hand-out-twice.md) took every number, and every field that is cleared, for a count.

**Fix.** `Draft::may_recount` leaves out a field that is cleared while it holds text, and the field `age`, unless the device's copy has amounts for it. Any other number still waits, since the device cannot tell which fields its lost updates added to.

**Cost.** Nothing in Floodline adds to an age, but a client can. If the damage took the only such amount, and an age is set during the wait, the amount is added to the new age when it comes back.

**Test.** `a_repaired_device_takes_an_edit_that_sets_a_number_which_is_no_count` and `a_repaired_device_clears_text_but_no_field_that_may_be_a_count` in `crates/replica/src/salvage/rollback.rs`.
