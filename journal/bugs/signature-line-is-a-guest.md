# A signature became a guest

Status: fixed

**How it showed.** The author was checked in at "Prepared by:". It was found by an independent test of imported files.

**Cause and fix.** See [repeated-headings-become-people.md](repeated-headings-become-people.md).

**Test.** `titles_totals_and_signatures_are_nobody` in `crates/lab/tests/desk/misread.rs`.
