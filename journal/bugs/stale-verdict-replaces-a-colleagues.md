# A verdict from an older page erased a colleague's

Status: fixed

**How it showed.** "Same person" replaced a "Not them" that its page had never shown. It was found by an independent
test of the documents' claims.

**Cause.** `seen` came from a fresh read, and not from the form.

**Fix.** Each verdict's form carries the verdicts that it showed.

**Test.** `a_verdict_from_an_older_page_stands_beside_a_colleagues_and_the_two_are_a_dispute` in
`crates/lab/tests/desk/telling.rs`.
