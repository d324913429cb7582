# A second sheet's blank column of notes erases a note with no heading

Status: open, not tried

**How it showed.** In an independent test of the last fixes to imports, a list of beds with a blank `notes` column erased "Diabetic", which another sheet had brought.

**Cause.** All sheets share the notes that have no heading, so a blank cell is taken for one that was cleared.

**Fix.** None yet. Such notes could remember their sheet's columns, as [those with a heading do](bug-second-sheet-erases-a-headed-note.md). That changes every import of notes, and there was no time to have it tested independently.

**Test.** `known_bug_another_sheets_blank_column_of_notes_erases_a_plain_note` in `crates/lab/tests/desk/sheets.rs`.
