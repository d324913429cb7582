# A row was called already here although its guest had not arrived

Status: fixed

**How it showed.** An independent tester found it by reading the code. An exported row whose guest had not reached the importing shelter was counted as already here, with a remark that they had checked out. A row could also replace notes that had not arrived.

**Cause.** A guest with no value was taken for one who had left, and notes that were pending for none.

**Fix.** Both rows are left out by name.

**Test.** `a_row_for_a_guest_who_has_not_arrived_is_left_out` in `crates/lab/tests/desk/sheets.rs`. `a_row_leaves_notes_that_have_not_reached_the_importing_shelter` in `crates/lab/tests/desk/valley.rs`.
