# After a recount, part of a lost sum that turns up counts twice

Status: fixed

**How it showed.** In an independent test of carrying on, a laptop took 30 from a stock of 100, filled a drive, took 7 more, and drowned. A phone carried on, and staff counted 63. When the drive was taken in, the count became 33, with no dispute. It is the silent form of [a part of a sum turning up](part-of-a-lost-sum-turns-up.md).

**Cause.** The amount counts both by itself and in the sum. `Record::count_in_doubt` takes any later stocktake to end the doubt, even one that was made before the amount turned up.

**Fix.** The amount is now [taken off the sum](part-of-a-lost-sum-turns-up.md) when it turns up, so the count does not move.

**Test.** `a_recount_stands_when_a_part_of_a_sum_turns_up_after_it`, in `crates/record/src/again/sums.rs`.
