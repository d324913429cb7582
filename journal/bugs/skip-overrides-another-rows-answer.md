# "North bank=skip" skips another row, against that row's own answer

Status: fixed

**How it showed.** An independent test of the desk imported "Colgate Total" at the place North bank, and said that it was data. It was passed over.

**Cause.** The first of a row's cells that had any answer decided.

**Fix.** Only the cell by which the row is asked about decides.

**Test.** `an_answer_settles_only_the_rows_that_are_asked_about_by_its_cell` in `crates/lab/tests/desk/answers.rs`.
