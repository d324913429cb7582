# A hidden row was imported with no remark

Status: fixed

**How it showed.** Whoever imported the file could not see that guest. It was found by an independent test of imported files.

**Cause and fix.** See [unsaved-formula-lifts-protection.md](unsaved-formula-lifts-protection.md).

**Test.** `a_workbook_keeps_its_types` in `crates/lab/tests/desk/misread.rs`.
