# One long row took all of a device's memory

Status: fixed

**How it showed.** A row of 40 million commas took over 500 MB, even in a dry run. It was found by an independent test
of security.

**Cause.** Nothing bounded a row. Nor did anything bound a PFIF person's notes, or the depth of its tags.

**Fix.** A row, a person or a note may have 64 KB, and whatever waits in memory is bounded in bytes.

**Test.** `a_row_of_any_length_is_bad_and_is_never_held_in_memory` in `crates/desk/src/exchange/sheet.rs`, and
`no_element_takes_unbounded_memory` in `crates/desk/src/exchange/pfif.rs`.
