# Another system's column of versions made a stocktake erase a hand-out

Status: fixed

**How it showed.** A sheet with a column `version` had been saved before a hand-out, and replaced it. It was found by an independent test of the clients.

**Cause.** Any text in that column made a row an export's, for which a file's time does not count.

**Fix.** A cell that no desk could have written is kept as a note.

**Test.** `another_systems_column_of_versions_does_not_make_its_sheet_an_export` in `crates/lab/tests/desk/sheets.rs`.
