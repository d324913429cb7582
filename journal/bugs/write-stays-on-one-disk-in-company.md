# A phone's earlier write stays on one disk though it has company

Status: open

**How it showed.** In a sweep of 8,000 new hostile worlds, seed 22007668 broke `ThreeDisks`. A phone had been in company for 2 minutes, and a write that was 26 minutes old was still only on its own disk.

**Cause.** It has not been traced. The seed passes at `2162ba2`, whose checker did not start the 2 minutes again after a restart or a move, so it is not known whether the fault is new.

**Fix.** None has been tried.

**Test.** The story `write-stays-on-one-disk-in-company` is expected to fail.
