# A note beside the table dropped its guest

Status: fixed

**How it showed.** A workbook cell with no heading got its row refused. It was found by an independent test of imported files.

**Cause and fix.** See [unsaved-formula-lifts-protection.md](unsaved-formula-lifts-protection.md).

**Test.** `a_workbook_keeps_its_types` in `crates/lab/tests/desk/misread.rs`.
