# Relayed answers fill a phone, and block the road between districts

Status: open

**How it showed.** In a long simulated run, fetches stopped arriving wherever the road led through a camp with no laptop. Of the records that were followed, 4%
ended whole at fewer than three shelters. A replay with logging showed that phones on the way had refused the answers.

**Cause.** Answers that a phone carries may take its whole disk. `drop_answers` in `crates/replica/src/bodies/answers.rs` keeps each until its ask is taken
down, even once the next truck has it. Two such phones on one road each fill with what the other has no room for.

**Fix.** None has been tried.

**Test.** `crates/lab/tests/stories/open/answers-meet-head-on.story` is expected to fail. It passes if the phones have their usual disks, or if all the text
goes one way.
