# A date of arrival disputed itself

Status: fixed

**How it showed.** 2026-03-14 stood against 14/03/2026. It was found by an independent test of imported files.

**Cause and fix.** See [exported-age-comes-back-as-a-date.md](exported-age-comes-back-as-a-date.md).

**Test.** `a_cell_that_a_spreadsheet_has_respelt_is_no_news` in `crates/lab/tests/desk/misread.rs`.
