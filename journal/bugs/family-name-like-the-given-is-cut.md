# A family name like the given name was cut

Status: fixed

**How it showed.** Hassan Hassan became "Hassan". It was found by an independent test of imported files.

**Cause and fix.** See [numbered-bodies-become-one.md](numbered-bodies-become-one.md).

**Test.** `every_filled_cell_is_stored_or_has_a_remark` in `crates/lab/tests/desk/misread.rs`.
