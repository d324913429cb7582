# Every holder of a waiting write places it, and new names wait behind the repeats

Status: fixed

**How it showed.** An independent tester, a model, posted a crew to one camp of a small province. Its 35,049 writes got 83,843 positions, the median find took 3.9 times the limit, and 108 finds were never made.

**Cause.** A write that waits for its past is copied to keepers, vehicles and shelters, and each of them placed it when the past came. So did the hub that its writer had left.
A hub whose keepers were full also sent its whole backlog to a trunk truck ahead of the summaries, and the truck placed it all, even what its log showed already.

**Fix.** The hub that the writer is with places a write, and other holders [wait their turns](../one-position-for-a-write.md). A copy that a segment or a core has shown gets no position unless its receipts fail to come. A laptop sends copies after a pass's summaries.

**Cost.** If a writer is lost after leaving over 64 writes to wait at a hub, they are shown two days later than before. If that hub is lost too, a vehicle places them after a day.

**Test.** `crates/replica/src/hub/turn_tests.rs`, and `carried-writes-wait-for-names` in `crates/lab/tests/stories/editions` for the loss of both.
