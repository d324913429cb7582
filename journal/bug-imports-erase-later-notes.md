# An import can erase notes that its file never had

Status: open, not tried

**How it showed.** An independent test of the fixes to imports exported a supply, changed its notes on the device to say that it was recalled, and imported the export with its notes edited. The recall was gone, with no remark. A guest's notes are lost in the same way, though a remark quotes them. Also, "batch: A1; keep cold" became "batch: B2" when a sheet changed its `batch` column.

**Cause.** Counts and a guest's details are checked for a change since the export, but notes are not, and the edit replaces every value. In the second case, `split_notes` takes text with no heading for part of the note before it.

**Fix.** None yet. Notes that have changed on both sides could stand as a dispute, and each column's note could have a field of its own.

**Test.** `known_bug_notes_that_are_edited_in_an_export_erase_later_ones` and `known_bug_a_note_with_no_heading_is_erased_with_the_one_before_it` in `crates/lab/tests/desk/sheets.rs`.
