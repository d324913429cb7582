# A truck that had been nowhere ended a repaired shelter's wait

Status: fixed

**How it showed.** In an independent test of [the fix for older versions](repaired-keeper-shows-an-older-version.md), a laptop lost an edit that it had shown, and that its camp's phones had. When an empty truck came, a new session was shown the older version.

**Cause.** A shelter gave up what it knew that it had shown as soon as it had caught up with any vehicle.

**Fix.** It goes on waiting, for up to 12 hours, as [a handheld does](repaired-phone-shows-an-older-version-at-another-camp.md).

**Cost.** If the update is gone for good, the shelter shows no earlier record for those 12 hours, unless it is told to carry on.

**Test.** `a_truck_that_lacks_what_a_shelter_showed_does_not_end_the_wait` in `crates/replica/src/salvage/wait/tests.rs`.
