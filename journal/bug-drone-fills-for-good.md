# A drone in a small fleet fills for good

Status: open, not tried

**How it showed.** The journal listed it, and a story shows it: with two shelters and one drone, the drone stops carrying bodies once it is full. Summaries still cross, and new writes stay custodied in their camp.

**Cause.** A device lets go only when three of a firmer role hold a write, so that no two devices count on each other. With two shelters and no truck, the drone's copy is the third for ever.
A fix needs handhelds to make pledges that they never take back on a drone's word, which changes the rule that the custody model proves.

**Test.** `crates/lab/tests/stories/open/drone-fills-for-good.story`, which is expected to fail.
