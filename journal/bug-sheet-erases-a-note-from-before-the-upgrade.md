# A sheet's column replaces a note with its heading that staff added before the upgrade

Status: open, tried

**How it showed.** In an independent test of the last fixes to imports, staff had added "Warning: lot 7 recalled" before an upgrade. A sheet whose notes had "Warning: heavy" then erased it, with no remark about the note.

**Cause.** The earlier release did not store which notes a sheet had brought, so every note with a heading is taken for a sheet's.

**Fix.** In part. A note that is typed in a sheet's column of notes now leaves such a note. A column with that heading still replaces it, because [an old dose stood beside the new one](bug-sheet-keeps-its-own-replaced-notes.md) when it did not.

**Test.** `a_note_that_is_typed_in_a_sheet_leaves_one_that_staff_added_before_the_upgrade` and `known_bug_a_column_replaces_a_note_with_its_heading_that_staff_added_before_the_upgrade` in `crates/lab/tests/desk/sheets.rs`.
