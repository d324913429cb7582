# An older copy of a file undid a later one

Status: fixed

**How it showed.** In mending imports of edited exports. If two people edited copies of one export, the second import put back the cells that the first
had changed. An earlier roster sheet, or an earlier stocktake with no date, likewise replaced a later one. A sheet that was imported again also
settled a dispute over its count, and so dropped a count that its author had never seen. Each of these exited with 0.

**Cause.** A record remembered only the last row that was imported, and took any other for a later one. An older row is the same, byte for byte, as one in
which somebody has put a value back on purpose, so no guess from the row alone can be right in both cases.

**Fix.** One rule, in `crates/desk/src/exchange/history.rs`. A record remembers every imported row, and which import brought it. A row that takes a cell back to an earlier
row's value is applied only if its file repeats another row that the later import was the first to bring. So is a row of a [new stocktake](ordinary-stocktakes-are-refused.md). Otherwise it is left out by name, and the command fails.
An age that goes back to a child's is also kept as a dispute, because leaving it out would let the kiosk give a child's place.

**Cost.** If a file's only edit is typed back, the file is the same as the older one, so the row is left out where it used to be applied
([the earlier fix](export-corrected-back-is-ignored.md)). The import says to make that change at the desk, or in a fresh export. The same goes for a recount that repeats
an imported row while counts are in dispute. Each row that an import replaces adds up to about 150 characters to its record. Two copies that give one cell two
new values still look like one file that was edited twice: the second replaces the first, with a remark that gives the first.

**Test.** `a_second_copy_of_an_export_keeps_the_edits_of_the_first`, `an_older_sheet_with_no_date_leaves_a_later_one`, `an_older_roster_sheet_changes_nobody_and_adds_nobody`,
`a_file_that_keeps_another_of_the_last_ones_changes_can_put_a_cell_back` and `a_sheet_that_is_imported_again_does_not_settle_a_count_that_it_never_saw`, in
crates/lab/tests/desk/sheets.rs. `an_export_can_be_edited_again_and_a_cell_that_is_put_back_is_never_ignored` replaces a test that required the untouched export to undo its edited copy.
