# An import dropped a death and a mark while an erasure was only ordered

Status: fixed

**How it showed.** An independent tester, a model, found it on real processes of `9632559a`. After the undo, the kiosk gave the place of a dead man and of a woman who had asked for secrecy.

**Cause.** A row for an erased person was counted and forgotten, whether or not the erasure was final.

**Fix.** The importing device holds such a row's facts, writes them if the entry is shown again, and deletes them if it is destroyed. It does so for rosters, lists of people and PFIF. A second tester found that the first form of this fix looked for the entry again by its present name and age, and so missed a guest whom staff had corrected. An entry that has ever had the name now gets the facts directly. See [the decision](../the-desks-rows-and-erasures.md).

**Cost.** The facts are on one device until the undo reaches it, so a camp that hears of the undo first shows the person as they were until the mark arrives, as with any new mark.

**Test.** `a_death_and_a_mark_that_are_imported_during_an_erasure_count_once_it_is_undone` in `crates/lab/tests/desk/erased_matches.rs`.
