# A stocktake that was written again gave a count that nobody had made

Status: fixed

**How it showed.** In an independent test of rulings, a phone counted 30 after a hand-out of 60 that the ruling shelter lacked. The shelter showed 90 in one run, and both 30 and -30 in another once the hand-out arrived.

**Cause.** A stocktake names the amounts that it absorbs only by their sum. The stand-in guessed at one sum, and no one sum is right both before and after a missing amount arrives.

**Fix.** A stand-in always absorbs its original's sum. If that is neither zero nor the sum that the device has, the write is refused with the advice to count again, and stays held back or stranded. [A coincidence of sums was dealt with later](rulings-rest-on-sums-and-latest-runs.md).

**Cost.** The refusal also covers a stocktake that lacks nothing, if the count had amounts both before and after it.

**Test.** `a_ruling_refuses_a_stocktake_that_absorbed_a_missing_amount` in `crates/lab/tests/lab/carrying_on.rs`, and `stand_ins_and_originals_act_as_one_write_in_every_causal_order` in `crates/record/tests/model.rs`.
