# A list doubled when it was saved as a workbook

Status: fixed

**How it showed.** One report became two, because a date in its notes was respelt. It was found by an independent test of imported
files.

**Cause and fix.** See [exported-age-comes-back-as-a-date.md](exported-age-comes-back-as-a-date.md).

**Test.** `a_cell_that_a_spreadsheet_has_respelt_is_no_news` in `crates/lab/tests/desk/misread.rs`.
