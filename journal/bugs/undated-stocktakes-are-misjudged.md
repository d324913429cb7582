# An undated stocktake that goes back to an earlier count is misjudged both ways

Status: open, tried

**How it showed.** In an independent test of the last fixes to imports, daily sheets with insulin at 0, 40 and 0, and no other change, had the third left out by name. An old sheet with only its water corrected took insulin back to 500, over a later count and a hand-out, with a remark.

**Cause.** With no date, a new stocktake and an old copy can be the same file. A sheet is taken to be new if it has any count that no sheet has had.

**Fix.** None yet. Taking every sheet to be new [let an old copy undo later counts](older-copy-undoes-a-later-one.md), and leaving out every row that goes back [refused ordinary stocktakes](ordinary-stocktakes-are-refused.md). The present rule is between the two. A date in `updated` avoids both faults.

**Test.** `known_bug_an_undated_stocktake_with_no_new_count_is_left_out` and `known_bug_one_new_count_in_an_old_stocktake_brings_back_its_other_counts` in `crates/lab/tests/desk/sheets.rs`.
