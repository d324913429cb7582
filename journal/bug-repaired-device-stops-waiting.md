# A repaired device can show a new session an older version once it has stopped waiting

Status: open, tried

**How it showed.** It is what remains of [a wider bug](bug-repaired-keeper-shows-an-older-version.md). If damage takes both an update that a device has shown and the rows that say what it has shown, its first neighbour ends its wait, though that may be behind.
Its own unsettled write that is lost is waited for only until it meets a shelter or a vehicle, and any other update for 12 more hours.

**Cause.** The device cannot tell an update that is on its way from one that is gone for good, and in the first case does not know that there is one.

**Fix.** None is possible without a person. A device that waited for ever would refuse every read after damage that took the last copy of one update, and one that does not know what it lacks could never stop by itself. An earlier session's token still protects that session.

**Test.** `known_bug_a_shelter_that_cannot_tell_what_it_showed_shows_nothing_older_after_meeting_a_truck` in `crates/replica/src/salvage/rollback.rs` is expected to fail.
