# A serial number from 1904 made a child an adult

Status: fixed

**How it showed.** A child of 15 became 19. It was found by an independent test of imported files.

**Cause and fix.** See [unsaved-formula-lifts-protection.md](unsaved-formula-lifts-protection.md).

**Test.** `a_workbook_keeps_its_types` in `crates/lab/tests/desk/misread.rs`.
