# A death took an old sighting's date

Status: fixed

**How it showed.** Staff changed a dated sighting to "Dead", and later news of the man stayed on top. It was found by an independent test of casework at the desk.

**Cause.** The form gave a new status the date that it showed.

**Fix.** The desk asks whether the status was seen just now, or on that date.

**Test.** `a_new_status_on_a_dated_sighting_asks_when_it_was_seen` in `crates/lab/tests/desk/accounts.rs`.
