# A sheet erased notes that it never had

Status: fixed

**How it showed.** In an independent test of imports, a sheet in which one column had changed erased a note that had been added in an export, and undid a correction to another column. Notes that were cleared in an export of supplies stayed, with no remark.

**Cause.** One digest stood for all of a row's notes, so any change made them all new.

**Fix.** A record remembers each part of the notes that sheets now say, in `imported/notes`. A sheet takes away only those, and only from a column that has changed in the file. Where the desk has changed the same note, both stay, with a remark.

**Cost.** One more field for each guest or supply with notes, of 9 characters a note.

**Test.** `a_sheet_takes_away_only_the_notes_that_it_brought` in `crates/lab/tests/desk/sheets.rs`.
