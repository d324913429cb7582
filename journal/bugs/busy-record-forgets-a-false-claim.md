# A busy record kept no false claim, so shelters differed

Status: fixed

**How it showed.** We found it by reading [the fix for false claims](false-replaces-makes-replicas-differ.md). A modified program claims to replace a value that it never saw. If the record has over 1,024 editors, or edits from four later runs
of that value's device, a shelter that got the claim first kept the value, and the others dropped it. In any roster, a check-out that came before the value which it claimed kept nothing of the departed guest.

**Cause.** Such a record cannot tell whether it has the named update. It kept no claim then, since it would otherwise have grown with honest edits.

**Fix.** The log knows, and gives an edit *advice* that lists the replaced updates which have yet to come, as it already did for stand-ins (`crates/replica/src/log/advice.rs`). Hubs pass the advice on to caches.
A record could not do this alone: a value that an honest edit has already replaced looks just like one that has yet to come. A phone whose hub is another phone gets no advice on a run that the hub has forgotten, and its copy can then keep the value.
A check-out that awaits a value leaves a note in its place, which later edits treat like the departed guest, and which is filled in when the value comes (`crates/record/src/departed.rs`).

**Cost.** No bytes for an honest update. A log looks up each replaced id once more, which was not measured.

**Test.** `whatever_edits_claim_to_replace_every_order_keeps_the_same_guests` in `departed.rs`, and `shelters_agree_on_a_false_claim_that_their_record_cannot_judge` in `crates/replica/src/log/advice.rs`. The expected failure, `a_false_claim_merges_alike_in_either_order_in_a_record_that_names_no_editors` in `crates/record/tests/records.rs`, has no log, and now gives the advice itself.
