# A far cell was blamed on size

Status: fixed

**How it showed.** Three rows with a letter in column XFD were refused with "Split it". It was found by an independent test of
imported files.

**Cause and fix.** See [windows-headings-lose-their-columns.md](windows-headings-lose-their-columns.md).

**Test.** `a_workbook_keeps_its_types` in `crates/lab/tests/desk/misread.rs`.
