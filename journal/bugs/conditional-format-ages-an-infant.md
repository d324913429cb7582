# A conditional number format made 22 months into 22 years

Status: fixed

**How it showed.** An independent test of the clients gave an age the format `[=1]0" month";0" months"`. The kiosk gave the child's place.

**Cause.** A format with a condition was dropped.

**Fix.** The section whose condition the number meets is applied.

**Test.** `a_format_keeps_its_zeros_and_its_words_and_rounds_nothing` in `crates/sheets/src/workbook/format.rs`.
