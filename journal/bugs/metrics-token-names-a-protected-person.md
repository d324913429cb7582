# A token for metrics is given a protected person's name

Status: fixed

**How it showed.** A camp with no laptop filed a report marked "do not disclose", and no shelter answered its search for two weeks. `/v1/status` then gave her name in `unanswered_searches` to a token of the scope `metrics`. An independent tester, a model, found it on real processes.

**Cause.** The status is open to any token that may monitor, and this one field has text from records.

**Fix.** The list is empty unless the token may read records.

**Cost.** A monitor no longer sees that a search has been given up.

**Test.** `a_token_that_may_not_read_records_is_not_given_the_names_that_were_searched_for` in `crates/cli/tests/cli/scopes.rs`.
