# A second sheet's blank column of notes erases a note with no heading

Status: fixed

**How it showed.** In an independent test of the last fixes to imports, a list of beds with a blank `notes` column erased "Diabetic", which another sheet had brought.

**Cause.** All sheets share the notes that have no heading, so a blank cell is taken for one that was cleared.

**Fix.** Each such note remembers the columns of the sheet that brought it, and only a sheet with those columns replaces or clears it. Another sheet that repeats the note may change it from then on.

**Cost.** [A sheet that gains a column](added-column-strands-a-note.md) can look like another sheet.

**Test.** `another_sheets_blank_column_of_notes_leaves_a_plain_note` and `each_sheet_changes_its_own_plain_notes_and_no_others` in `crates/lab/tests/desk/sheets.rs`.
