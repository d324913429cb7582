# A sheet did not replace its own notes

Status: fixed

**How it showed.** In an independent test of the fixes to the desk, "Warning: contaminated" stayed after its cell had been changed. After the upgrade, a new dose stood beside the old one.

**Cause.** A note with a colon was taken for another column's. The earlier release remembered only the last sheet, so another sheet's notes were taken for the desk's.

**Fix.** A record remembers which notes were typed in the column of notes itself. At the first import after the upgrade, every note with a heading counts as a sheet's, as it did before.

**Test.** `a_sheet_replaces_its_own_notes_whatever_they_look_like_and_whichever_release_imported_them` in `crates/lab/tests/desk/sheets.rs`.
