# A phone showed a sighting, and called its subject unavailable

Status: open, not reproduced

**How it showed.** `valley-100` on real processes, at `f9cbe280`, broke `About` in 2 of its 94 cases, and no other clause. In the survey at the end of the run, the phone `h36` showed its copy of a sighting,
and then said that the record which it is about was "unavailable here". Nothing was lost, and no wrong value was shown.

**Cause.** It has not been traced. It looks like [a phone that has let go of the subject](own-sighting-without-its-subject.md).

**Test.** There is only that run, which takes 100 minutes on 8 cores, and no expected failure.
