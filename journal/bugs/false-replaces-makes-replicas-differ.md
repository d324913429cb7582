# A modified program could make replicas differ by replacing a value that it never saw

Status: fixed

**How it showed.** An edit names a concurrent update as replaced. A shelter that had that update first dropped its value, and one that got it later kept it. It was found by a reading of the merge.

**Cause.** The merge relied on each edit coming after all that it replaces, and nothing checks that.

**Fix.** A record that has the named update first cannot tell the claim from a true one, so the value has to go in either order. A record now keeps a claim on an update that it lacks in a hidden note, and drops the value when that arrives. A check by hubs would not have stopped a modified hub.

That would let a thief replace edits that are not written yet, by guessing their ids. So a device whose copy has a claim on its next id starts a new writer, with a random name. And `revoke --undo-since` takes each edit after those that it claims to replace, so it puts back what a false claim took, even if two edits claim each other.

A record that cannot tell which edits it has [is told by the log](busy-record-forgets-a-false-claim.md).

**Cost.** A false claim now takes a concurrent value on every replica, as the same device could have done by waiting for that value. A note takes 16 bytes for each update that it awaits, and the names of the edit's fields. A handheld sets that much more room aside for each update that an edit replaces.

**Test.** `an_edit_that_falsely_replaces_a_concurrent_one_merges_alike_in_either_order` in `crates/record/tests/records.rs`, and `whatever_edits_claim_to_replace_the_same_writes_give_the_same_record` in `model.rs` beside it. In `crates/replica/src/undoing/mod.rs`: `a_value_that_was_falsely_replaced_before_it_arrived_is_put_back`, `an_edit_that_follows_a_false_claim_on_its_id_stands` and `what_two_edits_that_replace_each_other_overwrote_is_put_back_once`.
