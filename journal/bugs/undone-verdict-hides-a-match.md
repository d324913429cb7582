# A thief's "Not them" still hid a match after it had been undone

Status: fixed

**How it showed.** The family's card said that nothing had come. It was found by an independent test of the operator's tools.

**Cause.** The card copied a verdict from the records, and never saw it go.

**Fix.** A match on which the records have no verdict is offered again.

**Test.** `a_match_comes_back_when_a_thiefs_verdict_is_undone` in `crates/lab/tests/desk/announcing.rs`.
