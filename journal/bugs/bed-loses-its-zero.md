# Bed 012 was stored as 12

Status: fixed

**How it showed.** The desk's form dropped the zero. It was found by an independent test of the clients.

**Cause.** A form stored any code that could be read as a number as that number.

**Fix.** It does so only if the number reads back as it was typed.

**Test.** `a_bed_keeps_its_leading_zero` in `crates/lab/tests/desk/telling.rs`.
