# A phone showed a sighting, and called its subject unavailable

Status: open

**How it showed.** `valley-100` broke `About` in 2 of 94 cases on real processes at `f9cbe280`, and in 1 of 86 in the simulator at `11d7417a`. No other clause broke. In the survey at the end of the run, a phone showed its copy of a sighting,
and then said that the record which it is about was "unavailable here". Nothing was lost, and no wrong value was shown.

**Cause.** It has not been traced. By their writers' numbers, both printed sightings are the phone's own, so it looks like [a phone that has let go of the subject](own-sighting-without-its-subject.md), in a case that the checker does not allow for.

**Test.** `floodline-lab sim` of `valley-100` with seed 1 replays it, in 75 CPU minutes. There is no expected failure.
