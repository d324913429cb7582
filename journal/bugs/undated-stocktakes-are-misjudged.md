# An undated stocktake that goes back to an earlier count is misjudged both ways

Status: fixed

**How it showed.** In an independent test of the last fixes to imports, daily sheets with insulin at 0, 40 and 0, and no other change, had the third left out by name. An old sheet with only its water corrected took insulin back to 500, over a later count and a hand-out, with a remark.

**Cause.** With no date, a new stocktake and an old copy can be the same file. A sheet is taken to be new if it has any count that no sheet has had.

**First attempt.** None yet. Taking every sheet to be new [let an old copy undo later counts](older-copy-undoes-a-later-one.md), and leaving out every row that goes back [refused ordinary stocktakes](ordinary-stocktakes-are-refused.md). The present rule is between the two. A date in `updated` avoids both faults.

**Fix.** [Imports no longer guess](../imports-that-do-not-guess.md). One row no longer decides anything for another. An undated file that has been imported before changes nothing, with a remark, and a count that differs in any other is a dispute. `--replace` makes either stand.

**Test.** `undated_stocktakes_undo_nothing_and_a_person_can_make_any_of_them_stand`, in `crates/desk/src/exchange/sheets/tests.rs`.
