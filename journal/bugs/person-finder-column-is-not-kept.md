# A column of Person Finder's CSV was not kept

Status: fixed

**How it showed.** The plan said "kept as a note", and the cells were stored nowhere. It was found by an independent test of
imported files.

**Cause and fix.** See [numbered-bodies-become-one.md](numbered-bodies-become-one.md).

**Test.** `every_filled_cell_is_stored_or_has_a_remark` in `crates/lab/tests/desk/misread.rs`.
