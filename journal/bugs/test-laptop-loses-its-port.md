# A desk test's laptop could lose its port while it was stopped

Status: fixed

**How it showed.** On a busy machine, one of the desk's tests failed with "gave up waiting until the laptop serves". The restarted program had exited, rightly, because its port was in use.

**Cause.** The tests restart a laptop at the same address, so that an open page finds it again. The system had chosen that port, and could give it to another test's socket meanwhile. The tests' own check that the port was free also held it for a moment.

**Fix.** Each laptop gets a port of its own below the range that the system hands out, and the check connects instead of binding. No test's limits, timing or workload changed.

**Cost.** None. The program is unchanged.

**Test.** Every test in `crates/lab/tests/desk` that restarts a laptop. We have no test that forces the race.
