# "Left arm broken" checked a guest out

Status: fixed

**How it showed.** So did "Moved to bed 4". It was found by an independent test of the clients.

**Cause.** Only the first word was read.

**Fix.** What follows must fit a departure too. Otherwise the row is left out, with the reason.

**Test.** `a_status_that_only_begins_like_a_departure_is_asked_about` in `crates/lab/tests/desk/stays.rs`.
