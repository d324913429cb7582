# An import can erase notes that its file never had

Status: fixed

**How it showed.** An independent test of the fixes to imports exported a supply, changed its notes on the device to say that it was recalled, and imported the export with its notes edited. The recall was gone, with no remark. A guest's notes are lost in the same way, though a remark quotes them. Also, "batch: A1; keep cold" became "batch: B2" when a sheet changed its `batch` column.

**Cause.** Counts and a guest's details are checked for a change since the export, but notes are not, and the edit replaces every value. In the second case, `split_notes` takes text with no heading for part of the note before it.

**Fix.** An export replaces notes only if they are still what it held. Otherwise they stay, the row's new notes are added to them, and a remark says so. A sheet replaces the text that follows a `heading: text` note only if the digest of the last imported row shows that it came from the file.

**Cost.** Only a digest of the earlier notes is kept, so where there is doubt, text that the file has dropped stays until it is removed in a fresh export. That includes the part of a cell after a semicolon, if a sheet with other columns was imported in between.

**Test.** `notes_that_are_edited_in_an_export_keep_later_ones`, `an_export_replaces_the_notes_that_it_had_and_adds_to_any_others` and `a_note_with_no_heading_outlives_the_one_before_it` in `crates/lab/tests/desk/sheets.rs`.
