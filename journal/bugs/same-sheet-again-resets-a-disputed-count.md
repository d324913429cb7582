# The same sheet, imported again, settled a dispute over its count

Status: fixed

**How it showed.** In an independent test of imports, an unchanged sheet replaced both of two counts that were in dispute, and with them the hand-outs since.

**Cause.** A repeated row was allowed to settle a dispute, since it could be a recount.

**Fix.** It is [left out by name](older-copy-undoes-a-later-one.md). A recount needs a new `updated`.

**Test.** `a_sheet_that_is_imported_again_does_not_settle_a_count_that_it_never_saw` in `crates/lab/tests/desk/sheets.rs`.
