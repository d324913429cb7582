# Sheets still undid the desk's work in five ways

Status: fixed

**How it showed.** An independent test of the fixes to imports found that an edited export replaced a count that the desk had made since; that a sheet
was taken for new after an edited export, after a later sheet, or after its place had been renamed; and that a second list erased the notes from the
first list's columns.

**Cause.** Supplies had no check for a change at the desk. Exports and sheets shared one set of digests, dates were never compared, rows were looked
up by the present place alone, and all unknown columns were one cell.

**Fix.** A count in an export replaces only the counts that the file knew of, and stands beside any other. Exports have digests of their own. A row
dated before one that has been imported changes nothing, with a remark. A row is also looked for under the place that it was imported with. Notes are
merged by heading.

**Cost.** A count that is edited in an export also makes a dispute if something has been handed out since. A sheet with no date cannot be told from a
new stocktake if it differs from the last sheet, so it still sets the count.

**Test.** In crates/lab/tests/desk/sheets.rs: `an_edited_export_keeps_a_count_that_the_desk_has_made_since`,
`a_sheet_is_known_again_after_an_edited_export`, `an_older_stocktake_leaves_a_later_one_unless_that_is_dated_in_the_future`,
`a_sheet_is_known_again_after_its_place_has_been_renamed` and `a_list_changes_only_the_notes_from_its_own_columns`.
