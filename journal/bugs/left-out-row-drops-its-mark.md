# A row that was left out dropped its "do not disclose"

Status: fixed

**How it showed.** An independent test of the clients imported a request for the mark beside the bed `#N/A`. The guest stayed on the kiosk, and the message named only the bed.

**Cause.** Nothing read the request of a row that was left out, for whatever reason.

**Fix.** After a sheet's other writes, `refusals::honour` marks the entries of that name, and says whether there were any. Person Finder's CSV is not covered, since PFIF has no such mark.

**Cost.** One search for each such row. A true namesake of like age is marked too.

**Test.** `a_row_that_is_left_out_still_protects_its_person` in `crates/lab/tests/desk/doubtful_cells.rs`.
