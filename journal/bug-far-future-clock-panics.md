# A clock past the year 9999 made every request panic

Status: fixed

**How it showed.** With the clock set that far on, the device dropped each HTTP connection. It was found by an independent test of
the API.

**Cause.** The HTTP library cannot write such a time in its `Date` header.

**Fix.** Replies have no `Date` header, as HTTP allows for a server that cannot trust its clock.

**Test.** `a_reply_has_no_date_since_a_wrong_clock_cannot_be_written_as_one` in `crates/cli/tests/cli/running.rs`.
