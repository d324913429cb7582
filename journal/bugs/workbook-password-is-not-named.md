# A workbook's password was not named

Status: fixed

**How it showed.** The advice was to save the .xlsx file as .xlsx. It was found by an independent test of imported files.

**Cause and fix.** See [windows-headings-lose-their-columns.md](windows-headings-lose-their-columns.md).

**Test.** `a_file_that_cannot_be_read_is_refused_in_its_own_words` in `crates/lab/tests/desk/misread.rs`.
