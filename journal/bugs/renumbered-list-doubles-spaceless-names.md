# Renumbering doubled names with no space

Status: fixed

**How it showed.** Chinese and Korean names got second reports.
An earlier fix to the importer caused it, and an independent test of that fix found it.

**Cause.** Any name of one word was taken for "Unknown", whose number is a tag.

**Fix.** That is so only for the dead.

**Test.** `a_list_that_is_sorted_or_numbered_afresh_adds_nobody` in `crates/lab/tests/desk/stays.rs`.
