# A repaired device withholds every earlier record for one lost update

Status: open

**How it showed.** It is the cost of [letting no timer end the wait after a repair](../waiting-after-a-repair.md). It showed in 1 of 700 hostile worlds with two losses, and in none of a later 1,000. One damaged disk is enough.

**Cause.** If damage takes the last copy of an update that the device had shown, the device waits for that update for good. It knows only the update's id, which does not name its record, so it withholds all the records that it had before the repair.

**Effect.** Nothing is shown wrongly, and nothing more is lost. `status` says so, and `floodline carry-on` ends the wait.

**Test.** `known_bug_a_repaired_phone_shows_its_other_records_though_the_last_copy_of_one_edit_is_gone`, in `crates/replica/src/salvage/wait/tests.rs`, is expected to fail.
