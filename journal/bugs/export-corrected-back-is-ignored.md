# A cell that was corrected back in an export was ignored

Status: fixed

**How it showed.** An independent test of the fixes to imports changed an age of 14 to 41 in an export, imported it, corrected the file and imported
it again. The guest stayed 41, so the kiosk gave a child's place. A count behaved likewise, and a second edit of one cell made a false dispute.

**Cause.** The fix that compares a row with its `version` introduced this. It went on using that version after an edited copy of the export had been
imported.

**Fix.** The field `imported-export` holds the last imported copy of an exported row, with its version. A row of that version is compared with that
copy.

**Cost.** An untouched copy of the export cannot be told from one that was corrected back. So a cell goes back only if the rest of its file
[shows that the file is the later one](older-copy-undoes-a-later-one.md). Otherwise the row is named and the import fails, and a child's age is kept as a dispute.

**Test.** `an_export_can_be_edited_again_and_a_cell_that_is_put_back_is_never_ignored` in crates/lab/tests/desk/sheets.rs.
