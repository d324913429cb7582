# A sheet that gains a column while it changes a plain note leaves the old note

Status: open, tried

**How it showed.** A stocktake gained `updated`, and its note went from "Safe to drink" to "Contaminated". Both stood, with a
remark, and the first could no longer be cleared by that sheet. It was found by an independent test of the fixes to the desk.

**Cause.** [Each plain note now belongs to one sheet](second-sheet-erases-a-plain-note.md), and a sheet is known only by its
columns.

**Fix.** In part. If the sheet has gained only `updated` or `id`, as the desk advises, the old note is marked `earlier:`. Replacing it was
tried, and an independent test found that a second sheet with dates then erased the first's note. A sheet that gains a column is the same, byte for byte, as a second sheet, whose notes must not replace the first's. We kept the earlier fix, since showing both
notes is better than erasing one.

**Test.** `a_sheet_that_gains_dates_or_ids_marks_the_old_note_as_earlier_and_never_erases_it`, and
`known_bug_a_sheet_that_gains_any_other_column_replaces_its_plain_note`, which is expected to fail, in
`crates/lab/tests/desk/sheets.rs`.
