# An uncalculated stock was zero

Status: fixed

**How it showed.** A stock of 40 became 0. It was found by an independent test of imported files.

**Cause and fix.** See [unsaved-formula-lifts-protection.md](unsaved-formula-lifts-protection.md).

**Test.** `a_workbook_keeps_its_types` in `crates/lab/tests/desk/misread.rs`.
