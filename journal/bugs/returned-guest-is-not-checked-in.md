# A guest who had come back was not checked in

Status: fixed

**How it showed.** The row counted as already here. It was found by an independent test of the clients.

**Cause.** A row's `updated` was compared with the time of the import that checked the guest out, and its arrival with nothing.

**Fix.** Both are compared with the date on which the guest left.

**Test.** `a_row_that_is_dated_or_arrives_after_a_guest_left_checks_them_in_again` in `crates/lab/tests/desk/stays.rs`.
