# A wiped laptop showed older versions while a thin link restored it

Status: fixed

**How it showed.** It never said "catching up", and its kiosk gave a protected person's place. It was found by an independent test of the links, on real processes.

**Cause.** A shelter learnt of its past only from its own receipt, and a thin link carries no receipts.

**Fix.** Each end saves the version vector that the other has reported. If a later one is smaller, it sends the difference (`Forgotten`) ahead of any segment, until that is acknowledged.
The shelter then waits as it would for a receipt's positions, and adds segments to its log at once. It does not give up a position that a linked device of its camp has.
Sending receipts over the link was considered. They name only bodies, so they would miss a shelter that had been sent only summaries.

**Cost.** Two new messages, and one row for each neighbour, which is written whenever that one reports progress. The time was not measured.

**Test.** `a_wiped_shelter_shows_no_older_version_while_its_history_comes_back` and `a_reconnection_does_not_undo_carrying_on` in `crates/replica/src/thin/fault_tests.rs`.
