# A workbook's number was read a thousandfold

Status: fixed

**How it showed.** 1.125 became 1125, because another cell had the text "20,00". It was found by an independent test of imported
files.

**Cause and fix.** See [unsaved-formula-lifts-protection.md](unsaved-formula-lifts-protection.md).

**Test.** `a_workbook_keeps_its_types` in `crates/lab/tests/desk/misread.rs`.
