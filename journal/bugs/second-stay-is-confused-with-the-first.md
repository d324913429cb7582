# A register's second stay is merged with the first, or swapped with it

Status: fixed

**How it showed.** An independent test of the desk and its imports imported a register with a row for each stay. A guest who was back was shown as checked out.

**Cause.** Rows were matched to stays without comparing arrivals, and a row that had ended could never be a new stay.

**Fix.** An arrival after a guest's departure is a new stay. If one row has a stay's arrival, rows with other arrivals cannot take it.

**Test.** `each_of_a_guests_stays_keeps_its_own_dates` in `crates/lab/tests/desk/registers.rs`.
