# A repaired device can show a new session an older version once it has stopped waiting

Status: open, tried

**How it showed.** It is what remains of [a wider bug](repaired-keeper-shows-an-older-version.md). If damage takes both an update that a device has shown and every row that names it, the first neighbour ends the wait, though that neighbour may be behind.
An update that it knows to be missing is waited for until 12 hours after it has met a shelter or a vehicle, unless it is its own write and never left it.

**Cause.** The device cannot tell an update that is on its way from one that is gone for good, and in the first case does not know that there is one.

**Fix.** In part. Damage to any row of state used to make a repair disregard all the others. It now waits for whatever the intact rows name: the note of what was shown, its writes' dependencies and, on a shelter, what is left of its log and its own receipts. It also [waits for its own writes](empty-truck-ends-the-wait-for-an-own-edit.md).

The rest cannot be fixed without a person. A device that waited for ever would refuse every read after damage that took the last copy of one update, and one that does not know what it lacks could never stop by itself. An earlier session's token still protects that session.

**Cost.** One more row until the wait ends. A shelter that has lost part of its state and of its log now waits until the gap is filled, or for 12 hours after a vehicle, where any neighbour used to do.

**Test.** `a_shelter_that_has_lost_its_state_waits_for_what_its_receipts_name` and `a_device_that_has_lost_part_of_its_state_waits_for_what_the_rest_says_was_shown` in `crates/replica/src/salvage/rollback.rs` pass.
`known_bug_a_shelter_that_cannot_tell_what_it_showed_shows_nothing_older_after_meeting_a_truck`, whose shelter loses its receipts too, is expected to fail.
