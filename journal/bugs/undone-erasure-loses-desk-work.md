# An erasure that was undone had deleted verdicts and the lines on *Sent*

Status: fixed

**How it showed.** An independent tester, a model, found it on real processes of `9632559a`. After an order and its undo, a match that staff had rejected was offered to the family again, and the person's writes were gone from *Sent*.

**Cause.** The desk deleted from its own rows as soon as an erasure was ordered.

**Fix.** An order only filters. A match keeps its row and gets a flag, and *Sent* is filtered as it is read. Lines are deleted when the erasure is final. See [the decision](../the-desks-rows-and-erasures.md).

**Test.** `an_undo_brings_back_a_searchs_verdict_and_the_lines_on_sent` in `crates/lab/tests/desk/erased_matches.rs`.
