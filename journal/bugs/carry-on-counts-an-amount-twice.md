# After carrying on, an amount counts twice once its original turns up

Status: fixed

**How it showed.** An independent test of the core, on real processes, found that a supply of 100 less 30, which the phone had only read, showed 70 and 40 once the drowned laptop was recovered. An independent test of the operator's tools got 40 with no dispute, when a second phone carried on.

**Cause.** A copy has only the sum of the amounts that came before it. The phone wrote the 70 that it had shown as a plain stocktake, and the original amount, or another phone's stand-in for it, was then taken off that too.

**Fix.** The phone writes the sum of the lost amounts, with the range of each writer's lost edits (`crates/record/src/again/sums.rs`). The sum counts until those edits turn up, less any that have stand-ins of their own. To work it out, the phone needs the amounts that only the surviving copy has, which its hub sends.

We rejected, unbuilt, sending each copy with its recent amounts one by one. That is exact in every order, but every list of supplies would pay for it, and a busy count would outrun any bound.

[Two cases are left](part-of-a-lost-sum-turns-up.md), and both show as a dispute.

**Cost.** A new kind of marker, which earlier releases would not count. One more small write for each writer whose edits were lost.

**Test.** `amounts_that_a_phone_knows_only_as_a_sum_count_once`, in `crates/lab/tests/lab/carrying_on/last_copies.rs`. `sums.rs` tries the orders of merging.
