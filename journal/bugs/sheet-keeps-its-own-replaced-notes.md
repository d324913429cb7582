# A sheet did not replace its own notes

Status: fixed

**How it showed.** In an independent test of the fixes to the desk, "Warning: contaminated" stayed after its cell had been changed. After the upgrade, a new dose stood beside the old one.

**Cause.** A note with a colon was taken for another column's. The earlier release remembered only the last sheet, so another sheet's notes were taken for the desk's.

**Fix.** A record remembers which notes were typed in the column of notes itself. At the first import after the upgrade, a note that cannot be shown to be the sheet's is [marked as earlier](sheet-erases-a-note-from-before-the-upgrade.md). Review also found that a cleared note stayed if the last sheet had been blank in other columns, so such rows are no longer compared as a whole.

**Test.** `a_sheet_replaces_its_own_notes_whatever_they_look_like_and_marks_those_of_unknown_source` and `a_note_is_cleared_though_the_last_sheet_was_blank_in_other_columns` in `crates/lab/tests/desk/sheets.rs`.
