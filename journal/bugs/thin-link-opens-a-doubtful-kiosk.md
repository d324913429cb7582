# A thin link opened a kiosk that lacked a mark

Status: fixed

**How it showed.** An independent test of the operator's tools lost a mark of "do not disclose" to disk damage, and another to a damaged drive. Each time the laptop's thin link came up to a shelter that never had the mark, and the kiosk gave the person's place.

**Cause.** Catching up with any peer ended both doubts. A thin link's other end is always there, and can be hours behind.

**Attempts.** The first fix waited for the camp's devices, and one of two thin neighbours still sufficed. The second listed the thin neighbours in one row, and read a missing row as an empty list.
An independent test on real processes still showed her place, in 6 of 6 runs. We take it that the damage took that row, but did not inspect the store.

**Fix.** [One rule now ends every such doubt](any-peer-ends-a-doubt-about-marks.md), and a missing row makes a device wait for more. That test then held.

**Test.** `a_shelter_that_cannot_tell_what_it_lost_waits_for_every_other_device` in `crates/replica/src/doubts/tests.rs`, and the three tests of what a thin link does not vouch for in `crates/replica/src/thin/fault_tests.rs`.
