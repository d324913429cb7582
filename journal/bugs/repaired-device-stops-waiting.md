# A repaired device can show a new session an older version once it has stopped waiting

Status: fixed

**How it showed.** It is what remains of [a wider bug](repaired-keeper-shows-an-older-version.md). If damage takes both an update that a device has shown and every row that names it, the first neighbour ends the wait, though that neighbour may be behind.
An update that it knows to be missing is waited for until 12 hours after it has met a shelter or a vehicle, unless it is its own write and never left it.

**Cause.** The device cannot tell an update that is on its way from one that is gone for good, and in the first case does not know that there is one.

**Fix.** The 12 hours are gone. A device waits for whatever its intact rows name until that is back, or a person tells it to carry on.
If the rows that named an update are gone too, the device has in effect lost its disk, and the session token protects its clients. [The design entry](../waiting-after-a-repair.md) has the options that we tried.

**Cost.** If damage takes the last copy of an update that the device had shown, and that may have left it, somebody must run `floodline carry-on`. The status says so.

**Test.** `a_phone_that_has_come_to_a_shelter_which_lacks_what_it_showed_waits_until_that_comes_or_a_person_says_otherwise` and `a_session_is_shown_nothing_older_by_a_shelter_that_cannot_tell_what_it_showed` in `crates/replica/src/salvage/wait/tests.rs`.
