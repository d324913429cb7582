# A sheet that gains a column while it changes a plain note leaves the old note

Status: open, tried

**How it showed.** A stocktake gained `updated`, and its note went from "Safe to drink" to "Contaminated". Both stood, with a
remark, and the first could no longer be cleared by that sheet. It was found by an independent test of the fixes to the desk.

**Cause.** [Each plain note now belongs to one sheet](bug-second-sheet-erases-a-plain-note.md), and a sheet is known only by its
columns.

**Fix.** In part. A sheet that gains `updated` or `id`, as the desk advises, is the same sheet. One that gains any other column is
the same, byte for byte, as a second sheet, whose notes must not replace the first's. We kept the earlier fix, since showing both
notes is better than erasing one.

**Test.** `a_sheet_that_gains_dates_or_ids_is_the_same_sheet`, and
`known_bug_a_sheet_that_gains_any_other_column_replaces_its_plain_note`, which is expected to fail, in
`crates/lab/tests/desk/sheets.rs`.
