# A false claim can make a phone's copy of a busy record differ

Status: open, tried

**How it shows.** It is what remains of [an earlier fix](busy-record-forgets-a-false-claim.md). A modified program claims to replace a value that it never saw. A phone that gets the claim first keeps the value, and shelters drop it.
That takes a record which can no longer name its editors, and a hub that is a phone and has forgotten the run in which the value was written.

**Cause.** To such a record, a value that has yet to come looks like one that an honest edit has already replaced. Only a log can tell them apart, and that hub's log cannot either.

**Attempts.** [Keeping every claim that the record cannot judge](../attempts/claims-without-advice.md) cures this, and makes honest edits depend on their order.
A fix belongs in the cache: a phone could give up its copy when a value comes from a run that its hub had forgotten. That has not been built.

**Test.** `known_bug_a_false_claim_merges_alike_in_either_order_in_a_record_that_names_no_editors` in `crates/record/tests/records.rs` is expected to fail.
