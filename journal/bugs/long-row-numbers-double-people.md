# Renumbering a long list doubled its people

Status: fixed

**How it showed.** An independent test of the desk renumbered a list whose row numbers were over 9,999.

**Cause.** Any id of five digits was taken for a tag.

**Fix.** The whole column decides. Nearly consecutive numbers count the rows, unless all are long and their heading is "ID".

**Test.** `a_list_with_long_row_numbers_is_numbered_afresh_without_adding_anybody` in `crates/lab/tests/desk/doubtful_cells.rs`.
