# A planned departure with no year checked a guest out

Status: fixed

**How it showed.** An independent test of the clients imported the departure `15-Jan` on 9 January.

**Cause.** Every date with no year was taken to be in the past.

**Fix.** Such a departure is the nearest day of that name, unless the past one follows the arrival. A departure before its arrival leaves the row out.

**Test.** `a_departure_is_never_before_its_arrival` in `crates/lab/tests/desk/doubtful_cells.rs`.
