# After carrying on, an amount counts twice once its original turns up

Status: open

**How it showed.** An independent test of the core, on real processes, found that a supply of 100 less 30, which the phone had only read, showed 70 and 40 once the drowned laptop was recovered.

**Cause.** A lease notes no amounts, so `edit_disputing_counts` writes the shown 70 as a plain stocktake, and the original amount is then taken off that too.

**Fix.** None has been tried.

**Test.** The repository has none yet.
