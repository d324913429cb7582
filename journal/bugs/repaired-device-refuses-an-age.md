# A repaired device refuses an edit that sets an age

Status: open, tried

**How it showed.** While a laptop waited for what damage had taken, an edit with "alive" and an age was answered "catching up". It was found by an independent test of the last fixes.

**Cause.** [The fix for stocktakes](repaired-laptop-takes-a-hand-out-twice.md) took every number, and every field that is cleared, for a count.

**Fix.** In part. `Draft::may_recount` lets an edit clear a field that holds text. A number is taken if [the list of recent changes](repaired-device-withholds-every-record.md) shows that no lost update added an amount to that record. Where that list does not reach, such as another device's record on a phone, every number still waits.

We also let `age` through, as nothing in Floodline adds to one. An independent review pointed out that a client can: if the damage took the only such amount, it was added to the new age when it came back.
A wrong value is worse than a clear refusal, so we took that exception out again.

**Cost.** None.

**Test.** In `crates/replica/src/repair/wait/tests.rs`, `a_repaired_device_takes_an_edit_that_sets_a_number_which_is_no_count` passes, and `known_bug_a_repaired_phone_takes_an_age_for_another_devices_record` is expected to fail. `a_repaired_device_clears_text_but_no_field_that_may_be_a_count`
holds the part that is fixed, and `a_repaired_device_sets_no_age_that_a_lost_amount_would_be_added_to` fails with the exception.
