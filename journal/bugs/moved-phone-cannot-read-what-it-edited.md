# In `fork --migrate`, a phone calls a record that it has edited unavailable

Status: open

**How it showed.** The checker's clause `OwnWrites` broke 1, 21 and 1 times in seeds 1 to 3 of `fork --migrate` at `c09a62e8`. In seed 1, `v2h15` unset a guest of a roster at second 116,499, and called that roster unavailable 14 minutes later. Seed 1 did not break the clause at `e25ab54a`.

**Cause.** It has not been traced. It may be [the known wait for a copy](blind-edit-exception-is-wider.md), or may have come with [one position for each write](../one-position-for-a-write.md).

**What is left.** All of it. No write was lost, and no answer was older than it should be.

**Test.** There is none yet. The run takes about 2,300 CPU seconds.
