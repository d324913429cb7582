# A register checked out a guest who had come back

Status: fixed

**How it showed.** It had a row for each stay, and was imported again with one more row. It was found by an independent test of
the clients.

**Cause.** The row of the ended stay took the entry of the present one.

**Fix.** Rows of guests who are here choose first, and an ended stay prefers the entry that has had its cells.

**Test.** `the_row_of_an_ended_stay_does_not_check_out_a_guest_who_is_back` in `crates/lab/tests/desk/stays.rs`.
