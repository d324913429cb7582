# A status and a place that API clients write apart are shown as one account

Status: open

**How it showed.** We found it while fixing [the same fault at the desk](kept-status-takes-the-rejected-date.md). One client sets a sighting's status to "dead", another sets its place to "Ward", and the pages say "Dead, Ward".

**Cause.** The API and the command line write only the fields that they are given, and a record does not say that two edits of different fields were concurrent.

**Attempts.** None. The device could add the other field, but the API promises that edits of different fields merge. A client avoids it by writing the place with each status.

**Test.** `known_bug_a_status_and_a_place_that_api_clients_write_apart_are_not_mixed` in `crates/lab/tests/desk/accounts.rs`.
