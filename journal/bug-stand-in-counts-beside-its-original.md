# An amount that was written again can count twice

Status: open, tried

**How it showed.** It was found by reading [the fix for diverging counts](bug-ruled-amounts-diverge.md), and has been shown only in the merge. Five hand-outs of 10, one of them written again, take 50 off in one order of arrival and 60 in another.

**Cause.** The ruling device had seen the original's device go on without the original, so the stand-in says that it is unsure. A replica that already has the original and 4 later runs of that device can no longer tell that it has the original, and counts the stand-in too.

**Fix.** That fix narrowed it to this case. [What is left](bug-rulings-rest-on-sums-and-latest-runs.md) needs the log to tell the merge which updates it has.

**Test.** `known_bug_a_stand_in_counts_beside_an_original_that_four_later_runs_have_hidden` in `crates/record/src/again.rs`.
