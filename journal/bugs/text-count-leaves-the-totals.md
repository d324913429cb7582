# A count that was text left the totals

Status: fixed

**How it showed.** After `--set quantity=50`, the total was 7 for 57. It was found by an independent test of the clients.

**Cause.** Only a JSON number was a count.

**Fix.** Text that is a whole number counts too. Other text is still in no total.

**Test.** `a_count_that_a_client_has_written_as_text_is_in_the_totals` in `crates/lab/tests/desk/stays.rs`.
