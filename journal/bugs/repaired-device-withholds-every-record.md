# A repaired device withholds every earlier record for one lost update

Status: open, tried

**How it showed.** It is the cost of [letting no timer end the wait after a repair](../waiting-after-a-repair.md). It showed in 1 of 700 hostile worlds with two losses, and in none of a later 1,000. One damaged disk is enough.

**Cause.** If damage takes the last copy of an update that the device had shown, the device waits for that update for good. It knows only the update's id, which does not name its record, so it withholds all the records that it had before the repair.

**Effect.** Nothing is shown wrongly, and nothing more is lost. `status` says so, and `floodline carry-on` ends the wait.

**Fix.** In part. The row that has the device's causal history now also names the records that its last 16 or so updates changed (`crates/replica/src/repair/recent.rs`). Each record then waits only until the view is back to where that record last changed.
On a phone or a vehicle this covers only the records that it created, and only if it has never released one, since it hears nothing of changes to others.
Every record still waits if more updates than that are gone, or if the damage took the history's table too.

We first gave the list a row of its own, with the history's counter to show that it was current. Putting it in the same row needs no counter, and writes no further row.

**Cost.** Up to about 700 more bytes in a row that is written anyway.

**Test.** In `crates/replica/src/repair/wait/tests.rs`, `a_repaired_phone_shows_its_other_records_though_the_last_copy_of_one_edit_is_gone` and `a_repaired_shelter_withholds_only_the_records_that_its_lost_updates_were_to` pass.
`known_bug_a_repaired_shelter_shows_its_other_records_though_fifty_updates_are_gone` is expected to fail.
