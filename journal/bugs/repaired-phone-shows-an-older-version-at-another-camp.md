# A repaired phone showed a new session an older version at another camp

Status: fixed

**How it showed.** An independent test took one row at a time from a phone's state. Without its cut or its write cursor, the phone emptied its cache. It then went to a camp that lacked the latest edits that it had shown, and showed a new session that camp's older versions.

**Cause.** An empty cache asks nothing of its hub, and nothing else remembered what the phone had shown.

**Fix.** Those two rows are [kept twice](damaged-state-hides-own-writes.md), so losing one no longer empties the cache. Where damage does empty it, the phone [notes what it has shown](repaired-keeper-shows-an-older-version.md),
and says "catching up" beside a shelter that lacks that, for up to 12 hours of running. By then a vehicle should have brought it, if it exists.

**Cost.** If it is gone for good, the phone shows no earlier record for those 12 hours, unless it is told to carry on. The writes of a new session do not wait for what was shown before the repair, as on a wiped phone, so that no new write is held back for what the damage took.

**Test.** `a_phone_that_has_come_to_a_shelter_which_lacks_what_it_showed_waits_for_as_long_as_a_vehicle_takes` in `crates/replica/src/salvage/wait/tests.rs`, and `a_phone_does_without_its_cut_and_its_pen_too_if_it_has_their_copies` in `crates/replica/src/member/damage.rs`.
