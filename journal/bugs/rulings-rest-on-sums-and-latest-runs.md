# In rare cases a record could not tell what a stand-in rests on

Status: fixed

**How it showed.** These were what was left of [the diverging counts](ruled-amounts-diverge.md) and [the wrong stocktake](ruled-stocktake-is-wrong.md). We found them by reading the fixes. An amount that was written again did not count if its device had lost data and then edited the record in 4 more runs. A stocktake that was written again absorbed a later hand-out of 10 in place of a missing hand-out of 10.

**Cause.** A record keeps the sum of its amounts, and only the last 4 runs of each device. The merge guessed from those.

**Fix.** [The log tells the merge](stand-in-counts-beside-its-original.md) whether the original has come. A stocktake that absorbed amounts is written again only if its writer had everything that the record has now, which the held-back write's own list of dependencies shows. [One whose amounts came to zero](ruled-stocktake-with-amounts-that-cancel.md) needed more.

**Cost.** A stocktake that absorbed amounts is also refused, with the advice to count again, if the record has had some other edit that its writer had not seen.

**Test.** `a_stand_in_is_counted_after_four_runs_that_do_not_follow_its_original` and `a_later_amount_that_equals_a_missing_one_does_not_pass_for_it` in `crates/record/src/again.rs`, and `a_ruling_refuses_a_stocktake_that_would_absorb_a_later_amount_in_place_of_a_missing_one` in `crates/lab/tests/lab/carrying_on.rs`.
