# A sheet cannot clear its own note after another sheet's blank column

Status: fixed

**How it showed.** In an independent test of the imports, "Isolate: measles" stayed after its sheet had cleared it, with no remark.

**Cause.** Since [another sheet's blank column leaves a note alone](second-sheet-erases-a-headed-note.md), the first sheet's blank cell looks like a repeat of that one.

**Fix.** A row is remembered with all of its sheet's columns, and not only those that its notes are made from, so the two blank cells differ.

**Test.** `a_sheet_clears_its_own_note_after_another_sheets_blank_column` in `crates/lab/tests/desk/sheets.rs`.
