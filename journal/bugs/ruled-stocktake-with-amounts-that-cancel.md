# A stocktake whose earlier amounts came to zero was written again with a wrong count

Status: fixed

**How it showed.** An independent attempt to break [the check on stocktakes](rulings-rest-on-sums-and-latest-runs.md) had a phone count 80 after +10 and -10. The ruling shelter had only the first, and read 90 if that had come with a note, and 80 in place of 70 after a later -10.

**Cause.** The check looked only at edits that set nothing, and took a sum of zero for no amounts.

**Fix.** A supply's stocktake whose sum is zero names every editor that its copy had. It is written again only if the record has nothing but what its writer had, with that sum, or no edit that its writer may have had. In records of other kinds, a number whose amounts come to zero on both sides is taken to have none, so that a corrected age is not refused.

**Cost.** Such a stocktake is refused, with the advice to count again, if the supply has both an earlier edit and a later one.

**Test.** `a_later_amount_that_equals_a_missing_one_does_not_pass_for_it` in `crates/record/src/again.rs`.
