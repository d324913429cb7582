# In rare cases a record cannot tell what a stand-in rests on

Status: open, tried

**How it showed.** These are what is left of [the diverging counts](bug-ruled-amounts-diverge.md) and [the wrong stocktake](bug-ruled-stocktake-is-wrong.md). We found them by reading the fixes.

**Cause.** A record keeps the sum of its amounts, and only the last 4 runs of each device. If a device loses its disk and then edits the record in 4 runs, a replica that gets those before the stand-in wrongly takes the original to be there, and leaves the stand-in out. If the ruling device knew of such a run, the stand-in counts, but twice at a replica that also had the original and 4 later runs first. A stocktake passes the check on its sum if the missing amounts cancel out, or equal those that came after it.

**Fix.** The fixes above narrowed both. Closing them needs the log to tell the merge exactly which updates it has, which a handheld with no log cannot do.

**Test.** `known_bug_a_stand_in_is_not_counted_after_four_runs_that_do_not_follow_its_original` and `known_bug_a_later_amount_that_equals_a_missing_one_passes_for_it` in `crates/record/src/again.rs`.
