# Sorting a list of the dead doubled them

Status: fixed

**How it showed.** Five people had seven records.
An earlier fix to the importer caused it, and an independent test of that fix found it.

**Cause.** One id was a tag on one line, and a row's number on another.

**Fix.** Both keys are looked up.

**Test.** `a_list_that_is_sorted_or_numbered_afresh_adds_nobody` in `crates/lab/tests/desk/stays.rs`.
