# A verdict on a search with no report could not be undone

Status: fixed

**How it showed.** After a mistaken *Not them*, that entry never alerted the family again. It was found by an independent test of
the clients.

**Cause.** Such a verdict is only in the search's own row, and its card had no form for a decided match.

**Fix.** The card can reject a confirmed match, and can put the rejected ones before staff again.

**Test.** `a_search_for_one_word_alerts_to_names_that_have_it_and_its_verdicts_can_be_undone` in
`crates/lab/tests/desk/telling.rs`.
