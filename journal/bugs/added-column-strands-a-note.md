# A sheet that gains a column while it changes a plain note leaves the old note

Status: fixed

**How it showed.** A stocktake gained `updated`, and its note went from "Safe to drink" to "Contaminated". Both stood, with a
remark, and the first could no longer be cleared by that sheet. It was found by an independent test of the fixes to the desk.

**Cause.** [Each plain note now belongs to one sheet](second-sheet-erases-a-plain-note.md), and a sheet is known only by its
columns.

**First attempt.** In part. If the sheet has gained only `updated` or `id`, as the desk advises, the old note is marked `earlier:`. Replacing it was
tried, and an independent test found that a second sheet with dates then erased the first's note. A sheet that gains a column is the same, byte for byte, as a second sheet, whose notes must not replace the first's. We kept the earlier fix, since showing both
notes is better than erasing one.

**Fix.** [Imports no longer guess](../imports-that-do-not-guess.md). Each column's note has a field of its own, so the rest of a sheet's columns no longer matter. A changed note replaces the old one if its row is provably later or a person says so, and is otherwise a dispute.

**Test.** `each_column_has_its_own_note` and `a_later_stocktake_that_gains_a_column_replaces_its_note_but_not_the_desks`, in `crates/desk/src/exchange/sheets/tests.rs`.
