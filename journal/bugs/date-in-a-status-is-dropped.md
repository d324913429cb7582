# "Checked out 2027-01-04" checks the guest out today

Status: fixed

**How it showed.** An independent test of the desk and its imports imported such a status for a man who had been reported missing since. He left the missing list.

**Cause.** The date was read only to see that it was past.

**Fix.** It is now the time of the departure, wherever it stands among the cell's words. If its day and month could be swapped, that is asked about as for any date.

**Test.** `a_date_in_a_status_is_that_of_the_departure` in `crates/lab/tests/desk/registers.rs`.
