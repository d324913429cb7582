# A search that was to be sent out never went

Status: fixed

**How it showed.** A phone that had just left its laptop answered a search with `send_out`, and nothing went out. It was found by
an independent test of the API and the command line.

**Cause.** A hub returned early when it could not serve the asker's cache. A full list of inquiries also dropped the name in
silence.

**Fix.** A phone that is its own hub sends the search out in any case. The reply has `sent_out`, and the command fails if the
search could not go.

**Test.** `a_phone_that_has_just_left_its_laptop_sends_a_search_out` in `crates/lab/tests/lab/requests.rs`.
