# Somebody with over 50 linked notes stayed on the list of the missing

Status: fixed

**How it showed.** The note that said "alive" was the 51st. It was found by an independent test of the clients.

**Cause.** Links were followed up to 50 entries, and the rest dropped without a word.

**Fix.** The bound is over 5,000, and a graph that reaches it says so, which closes the kiosk for that search.

**Test.** `the_last_of_many_notes_still_counts` in `crates/lab/tests/desk/telling.rs`.
