# Two likely columns were both unused

Status: fixed

**How it showed.** A sighting with two locations got no place. It was found by an independent test of imported files.

**Cause and fix.** See [second-name-hides-the-guest.md](second-name-hides-the-guest.md).

**Test.** `a_doubt_about_a_column_is_asked_about` in `crates/lab/tests/desk/misread.rs`.
