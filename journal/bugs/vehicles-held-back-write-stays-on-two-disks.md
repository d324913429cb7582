# A vehicle's own held-back write stayed on two disks

Status: fixed

**How it showed.** Hostile worlds 120035007 and 120044065, with `--patchy`, broke `ThreeDisks`. A drone is parked in a camp with a laptop and a phone, and its crew's write waits for news that the camp lacks. The phone never got a copy.

**Cause.** A hub does not pass a carried write to its keepers, since such a write has its copies in the camp where it was made. A write that the vehicle made itself has none.

**Fix.** A write that comes from its own writer does not count as carried.

**Test.** The story `vehicles-own-held-back-write-reaches-the-keepers` in `crates/lab/tests/stories/mended`, which fails at `98ac347`.
