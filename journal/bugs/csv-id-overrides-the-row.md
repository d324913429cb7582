# A copied row replaced the guest that it was copied from

Status: fixed

**How it showed.** A row of an export was copied and filled in for somebody else, and the first guest vanished. It was
found by an independent test of the desk.

**Cause.** An id was believed whatever the rest of the row said, and any number of times.

**Fix.** An id counts only with a like name, or for a supply the same item, and only for one row of a file.

**Test.** `a_row_that_is_copied_in_an_export_and_filled_in_again_is_another_guest_or_supply` in
`crates/lab/tests/desk/sheets.rs`.
