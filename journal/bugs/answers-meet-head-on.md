# Relayed answers fill a phone, and block the road between districts

Status: fixed

**How it showed.** In a long simulated run, fetches stopped arriving wherever the road led through a camp with no laptop. Of the records that were followed, 4%
ended whole at fewer than three shelters. A replay with logging showed that phones on the way had refused the answers.

**Cause.** Answers could take a phone's whole disk, and each stayed until its ask was taken down, even once the next truck had it. One absent asker blocked the road, and two such phones on one road blocked each other.

**Fix and cost.** Relayed answers [share a quarter of the disk, and make way for each other](../relayed-answers.md).

**Test.** `crates/lab/tests/stories/mended/answers-meet-head-on.story`, and the tests in `crates/replica/src/bodies/relay_tests.rs`.
