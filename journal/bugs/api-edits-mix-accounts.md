# A status and a place that API clients write apart are shown as one account

Status: open

**How it showed.** We found it while fixing [the same fault at the desk](kept-status-takes-the-rejected-date.md). One client sets a sighting's status to "dead", another sets its place to "Ward", and the pages say "Dead, Ward".

**Cause.** The API and the command line write only the fields that they are given, and a record does not say that two edits of different fields were concurrent.

**Attempts.** A date or a camp that is written alone has the same fault. We showed both readings of it, as in "East / South", but that put ordinary corrections and stored records in doubt, so we withdrew it (`known_bug_no_clock_gives_a_place_the_camp_that_another_device_wrote_alone` in `crates/api/src/places.rs`). The device could add the other field, but the API promises that edits of different fields merge. The two updates are the same as those of clients that saw each other's, so no reader can tell them apart: a fix needs more in each update. A client avoids it by writing the place with each status.

**Test.** `known_bug_a_status_and_a_place_that_api_clients_write_apart_are_not_mixed` in `crates/lab/tests/desk/accounts.rs`.
