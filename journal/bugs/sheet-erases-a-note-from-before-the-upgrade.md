# A sheet's column replaces a note with its heading that staff added before the upgrade

Status: fixed

**How it showed.** In an independent test of the last fixes to imports, staff had added "Warning: lot 7 recalled" before an upgrade. A sheet whose notes had "Warning: heavy" then erased it, with no remark about the note.

**Cause.** The earlier release did not store which notes a sheet had brought, so every note with a heading is taken for a sheet's.

**Fix.** No note whose source is unknown is erased. Where a sheet would replace one, it is kept under the heading `earlier`, as in "earlier: Warning: recalled; Warning: heavy". That also says which of two doses is the later, which [merely keeping both](sheet-keeps-its-own-replaced-notes.md) did not.

**Cost.** A sheet's own note from before the upgrade may stay as an earlier one, until somebody takes it out.

**Test.** `a_plain_note_from_before_the_upgrade_is_marked_as_earlier_when_a_sheet_clears_it`, `a_column_leaves_a_note_with_its_heading_that_staff_added_before_the_upgrade` and `a_note_that_is_typed_in_a_sheet_leaves_one_that_staff_added_before_the_upgrade` in `crates/lab/tests/desk/sheets.rs`.
