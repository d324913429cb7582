# A second sheet's blank column of notes erased a note with a heading

Status: fixed

**How it showed.** In an independent test of the last fixes to imports, a list of beds with a blank `notes` column erased "Allergy: penicillin", which another sheet had brought.

**Cause.** [A fix](sheet-keeps-its-own-replaced-notes.md) let any sheet with a column of notes replace what any sheet had typed there.

**Fix.** A typed note remembers which columns its sheet had. Only a sheet with those columns, or with the note's heading, takes it away. [A note with no heading](second-sheet-erases-a-plain-note.md) is still erased.

**Cost.** Each such note takes four more characters. It stays if it is cleared in a version of its sheet that has other columns, or just after another sheet's blank cell. Clear it in an export.

**Test.** `another_sheets_blank_column_of_notes_leaves_a_note_with_a_heading` in `crates/lab/tests/desk/sheets.rs`.
