# A modified program can make replicas differ by replacing a value that it never saw

Status: open, tried

**How it showed.** An edit names a concurrent update as replaced. A shelter that has that update first drops its value, and one
that gets it later keeps it. This has been shown only in the merge. It was found by a reading of the merge.

**Cause.** The merge relies on each edit coming after all that it replaces, and no hub checked that a write's past includes those
updates.

**Fix.** A hub now [holds such a write back](bug-carrier-strips-a-writes-past.md) until it has them. That does not stop a modified device that acts as its own hub.

**Test.** `known_bug_an_edit_that_falsely_replaces_a_concurrent_one_merges_alike_in_either_order` in
`crates/record/tests/records.rs`.
