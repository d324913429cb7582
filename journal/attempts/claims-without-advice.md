# Keep every claim that a record cannot judge

[The patch](claims-without-advice.patch) is for [a false claim that merges differently by order](../bugs/false-claim-without-advice.md). A record that cannot tell whether it has a replaced update keeps the claim, unless it has a value from that update.
It then needs no advice from a log, and the expected failure passes.

**Why it was left out.** Honest edits then merge differently by order. Two concurrent edits replace one value, and whichever comes second finds the value gone, and keeps a claim that nothing ever settles.
The patch's test shows two such copies that differ. A busy record would also grow by a note for each such pair.
