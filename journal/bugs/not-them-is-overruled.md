# "Same person" overruled a concurrent "Not them"

Status: fixed

**How it showed.** Her family's desk said "Not them" and another desk "Same person". She left the list of the missing.
It was found by an independent test of the desk.

**Cause.** Any true value of a link won.

**Fix.** Verdicts that differ are `Verdict::Disputed`. The entries stay apart, and the record's page and the waiting
page ask for it to be settled.

**Test.** `a_verdict_from_an_older_page_stands_beside_a_colleagues_and_the_two_are_a_dispute` in
`crates/lab/tests/desk/telling.rs`.
