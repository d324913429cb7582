# An exported age came back as a date

Status: fixed

**How it showed.** "8-Jul" replaced the age 7-8. It was found by an independent test of imported files.

**Cause.** Cells were compared as text, which spreadsheets rewrite.

**Fix.** `crates/sheets/src/resaved.rs` says whether a spreadsheet could have made one cell from another. An export's digests show
which pair of numbers a date was made from.

**Test.** `a_cell_that_a_spreadsheet_has_respelt_is_no_news` in `crates/lab/tests/desk/misread.rs`.
