# One long shared text hung an import

Status: fixed

**How it showed.** Checking 48 KB took over 20 seconds. It was found by an independent test of imported files.

**Cause and fix.** See [many-styles-stop-the-shelter.md](many-styles-stop-the-shelter.md).

**Test.** `cells_that_share_one_long_text_do_not_each_copy_it` in `crates/lab/tests/desk/misread.rs`.
