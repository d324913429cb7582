# The slip of an erased person's search still opened

Status: fixed

**How it showed.** An independent tester, a model, found it on real processes of `9632559a`. The card of a search with no report had gone, but its slip still printed the name and the age.

**Cause.** The slip read the row, and only the list of cards knew of erasures.

**Fix.** The slip asks the same rule as the cards, `Watch::is_for_the_erased`.

**Test.** `the_slip_of_a_search_for_somebody_who_is_erased_does_not_open` in `crates/lab/tests/desk/erased_matches.rs`.
