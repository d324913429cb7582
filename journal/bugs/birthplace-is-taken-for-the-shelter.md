# A birthplace was taken for the shelter

Status: fixed

**How it showed.** The kiosk sent a family to the town where she was born. It was found by an independent test of imported files.

**Cause and fix.** See [second-name-hides-the-guest.md](second-name-hides-the-guest.md).

**Test.** `a_doubt_about_a_column_is_asked_about` in `crates/lab/tests/desk/misread.rs`.
