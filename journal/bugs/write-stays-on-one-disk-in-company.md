# A phone's earlier write stayed on one disk though it had company

Status: fixed

**How it showed.** In a sweep of 8,000 new hostile worlds, seed 22007668 broke `ThreeDisks`. A full phone was its camp's hub, and a wiped laptop joined it. The laptop was given the phone's older writes, but never the last five.

**Cause.** When a new holder comes, a writer retries one old write, and two more for each that reaches three disks. With only one neighbour, a write can reach only two, which counted as a failure and ended the retry.
Each retry also began with the oldest write, so one that fitted nowhere kept all the others from being tried.

**Fix.** The hub's answer says whether any neighbour still has room, and the retry goes on for as long as one has. The next retry begins where the last one stopped.

**Cost.** The answer has one more byte. In a camp of two, each newcomer costs a request and an answer for every write that is short of copies. The time was not measured.

**Test.** The story `write-stays-on-one-disk-in-company`, and `an_old_write_that_fits_nowhere_does_not_take_every_retry`.
