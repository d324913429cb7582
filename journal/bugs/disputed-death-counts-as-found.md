# A disputed death counted as found

Status: fixed

**How it showed.** The totals had her among the found. It was found by an independent test of casework at the desk.

**Cause.** They took anybody who was neither missing nor dead for found.

**Fix.** `Person::fate` decides, and disputed deaths have a new last column.

**Test.** `a_report_does_not_put_a_stay_after_a_death` in `crates/lab/tests/desk/latest.rs`.
