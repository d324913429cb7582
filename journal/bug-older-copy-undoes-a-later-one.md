# An older copy of a file undoes a later one

Status: open, not tried

**How it showed.** In mending imports of edited exports. If two people edit copies of one export, the second import puts back the cells that the first
had changed, with a remark on each row. An earlier roster sheet, or an earlier stocktake with no date, likewise replaces a later one, and for a
stocktake there may be no remark.

**Cause.** Such a row is the same, byte for byte, as one in which somebody has corrected a slip back to the earlier value. Ignoring it left a child
listed as an adult (bug-export-corrected-back-is-ignored.md), which is worse. The fix for that bug brought back this behaviour for copies of an export.

**Fix.** Only stocktakes with a date are mended (bug-sheets-still-undo-the-desk.md). Keeping both values as a dispute is left to try. It would make
every such correction, and every guest's return to an earlier bed, a dispute to settle at the desk.

**Test.** `known_bug_a_second_copy_of_an_export_undoes_the_edits_of_the_first` and `known_bug_an_older_sheet_with_no_date_undoes_a_later_one` in
crates/lab/tests/desk/sheets.rs.
