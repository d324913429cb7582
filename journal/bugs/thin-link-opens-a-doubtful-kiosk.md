# A thin link opened a kiosk that lacked a mark

Status: open, partly fixed

**How it showed.** An independent test of the operator's tools lost a mark of "do not disclose" to disk damage, and another to a damaged drive. Each time the laptop's thin link came up to a shelter that never had the mark, and the kiosk gave the person's place.

**Cause.** Catching up with any peer ended both doubts. That had just been extended to thin links, whose other end is always there and can be hours behind.

**Fix.** A thin link never ends a doubt about a drive. It ends one after a repair only if the shelter knows of no other surviving device of its camp, and of no surviving device's receipt beyond its log (`is_only_witness`).
An independent test of that fix found that one of two thin neighbours still sufficed. A shelter now lists its thin neighbours in a row that outlives a repair, and must catch up with each one that is not lost.
That test still showed her place in one of two runs on real processes. The cause has not been traced. One guess is that the damage also took that row.

**Cost and limits.** Such a kiosk stays closed until one of the camp's phones or a vehicle has been met. Those can lack the mark too: see [the bug that remains](any-peer-ends-a-doubt-about-marks.md).

**Test.** `one_thin_neighbour_does_not_vouch_for_marks_that_another_had`, `a_thin_link_does_not_vouch_for_marks_that_only_the_camp_had` and `a_thin_link_does_not_vouch_for_the_rest_of_a_drive` in `crates/replica/src/thin/fault_tests.rs`.
