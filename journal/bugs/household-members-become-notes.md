# A household's members became notes

Status: fixed

**How it showed.** Guests under `member[1]/name` were not found. It was found by an independent test of imported files.

**Cause and fix.** See [second-name-hides-the-guest.md](second-name-hides-the-guest.md).

**Test.** `a_doubt_about_a_column_is_asked_about` in `crates/lab/tests/desk/misread.rs`.
