# A mark waited in the batch

Status: fixed

**How it showed.** A busy shelter passed on a mark from a thin link, while its own kiosk still gave her place. It was found by an independent test of the links.

**Cause.** Segments from thin links enter the log only at the next seal.

**Fix.** A segment that may change whom a mark covers enters at once. Each costs an early seal, and so some bytes on the link (not measured).

**Test.** `a_mark_does_not_wait_for_a_busy_shelters_seal` in `crates/replica/src/thin/tests.rs`.
