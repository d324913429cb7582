# Undoing put a thief's earlier age of a child back on the shelter's word

Status: fixed

**How it showed.** An independent attempt to break [the fix for a guest whose bed had moved](undo-misses-a-guest-whose-bed-moved.md) had two stolen phones change a child's age. The first undo put back the other thief's age, and no later one found it. A thief's details also stayed, unlisted, in the note that the desk makes at a check-out.

**Cause.** The next run took the first run's edit for an honest change of that detail.

**Fix.** Each detail has its list of changes, and a value that is put back returns it to an earlier one (`crates/replica/src/undoing/details.rs`). A check-out's note that has a thief's details is listed to be corrected by hand.

**Test.** `a_childs_age_that_two_thieves_changed_is_put_back_though_staff_have_moved_her_bed` and the test after it in `crates/replica/src/undoing/mod.rs`.
