# The kiosk sent a family to the place where she went missing

Status: fixed

**How it showed.** Staff set a report's status to alive, and the kiosk said "Alive, Mill road, just now". It was found
by an independent test of the clients.

**Cause.** A report's place is where the person was last seen, but it was shown with the time of the status.

**Fix.** A report's place is stale if it is older than a status other than "missing". The kiosk then says "Ask at the
desk", and staff see "Had gone missing at".

**Test.** `the_place_where_somebody_went_missing_is_never_given_as_where_they_are` in
`crates/lab/tests/desk/telling.rs`.
