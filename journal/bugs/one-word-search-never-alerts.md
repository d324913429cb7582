# A standing search for one word never alerted

Status: fixed

**How it showed.** A search for "Farida" listed "Farida Noor Begum" as a match, but left standing it never did. It was found by an
independent test of the clients.

**Cause.** One word scores low against a whole name, and only the search page allowed for that.

**Fix.** For a single word, staff are offered every name that has a word like it.

**Test.** `a_search_for_one_word_alerts_to_names_that_have_it_and_its_verdicts_can_be_undone` in
`crates/lab/tests/desk/telling.rs`.
