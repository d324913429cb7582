# A repaired device withholds every earlier record for one lost update

Status: open, tried

**How it showed.** It is the cost of [letting no timer end the wait after a repair](../waiting-after-a-repair.md). It showed in 1 of 700 hostile worlds with two losses, and in none of a later 1,000. One damaged disk is enough.

**Cause.** If damage takes the last copy of an update that the device had shown, the device waits for that update for good. It knows only the update's id, which does not name its record, so it withholds all the records that it had before the repair.

**Effect.** Nothing is shown wrongly, and nothing more is lost. `status` says so, and `floodline carry-on` ends the wait.

**Fix.** In part. The device saves, with its causal history, the records that its latest edits changed (`crates/replica/src/repair/recent.rs`). Each record then waits only until the view is back to where that record was last edited.
The list reaches back one edited record for each 16 KiB of the disk, up to 16,384. An edit that arrives alone counts as about three. Creates take no room in it, since a record shows for itself whether it has its create.
On a phone or a vehicle it covers only the records that the device created and has not released, since it hears nothing of changes to others.

Every record still waits if the loss reaches further back than the list, if the damage took the history's table too, or if one of the lost updates is the device's own. A shelter's list outlasts a restart, but a phone's or a vehicle's begins afresh.

The first list was all in the history's row, and held about 16 updates. Any pass that brought more emptied it, so it rarely helped a shelter. One release of a record also voided it for all of a phone's records.

**Cost.** Up to about 700 more bytes in a row that is written anyway, and one more row each time that those are full. The rows take about 10 bytes for each listed record, and are not written while less than an eighth of the disk is free. At a start, a shelter reads the entries that came after the list was last saved, if they are at most 16,384, and otherwise begins a new list. The effect on speed was not measured.

**Test.** Those in `crates/replica/src/repair/recent_tests.rs` pass. So do `a_repaired_shelter_shows_its_other_records_though_fifty_updates_are_gone` and `a_repaired_phone_that_has_released_a_record_shows_its_own_unrelated_one` in `crates/replica/src/repair/wait/tests.rs`.
`known_bug_a_repaired_phone_shows_another_devices_unrelated_record` is expected to fail.
