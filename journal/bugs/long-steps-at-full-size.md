# At full size, a few steps still decode much of a log

Status: open

**How it showed.** The clause `Bounded`, which [counts each step's work](../counting-each-steps-work.md), holds in `fork` and in the hostile worlds that were played. It breaks in two larger kinds of scenario:

| scenario | steps over 500 ms | the worst |
| --- | --- | --- |
| A camp that is cut off | 1 of 2.4 million | A phone's `PublishAsks`, 1,788 ms, with 120,851 summaries coded |
| `fork --migrate`, three seeds | 32, 12 and 28 of about 6.4 million | A drone taking the last piece of a load, 1,495 ms, with 207,255 summaries coded |

Nothing is lost, but the device's clients wait, and a real phone or drone is slower than these times.

**Cause.** Neither has been traced. By reading, the first is `adopt_report` in `crates/replica/src/bodies/answers.rs`, which brings a report up to date from the log in one step. A `Sieve` would do that in steps.
The second may be a batch of texts whose summaries are in many segments. Simulated devices keep fewer outlines than real ones, so the meter may overstate it.

**Test.** There is none yet, since no small story has shown either. `floodline-lab check` shows them on a result of those scenarios.

The clause also breaks in [`valley-100` and both basins](../full-size-runs-of-the-bug-round.md#after), 51 to 274 times a run.
The worst there are far longer. A phone's `MakeRoom` counts up to 17 seconds and 5.5 GB of rows read, its `Tidy` 8.5 seconds, and its `PublishAsks` 8.3. We do not know whether the first two came with the compression of stored writes, or were always so.
