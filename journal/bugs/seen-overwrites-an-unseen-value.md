# An edit replaced a value that its writer had never seen

Status: fixed

**How it showed.** Two people saved one report. The first set the status to "alive" and cleared the contact. The second set "dead"
and a new contact, and "alive" disappeared. It was found by an independent test of the API and the command line.

**Cause.** An update has one list of what it replaces, for all its fields. A removal that stands alone is not shown, so its update
was put on the list unasked, and that also took its value in the other field.

**Fix.** An update goes on the list only if the writer named it, or if all that it would lose are removals. A removal is also left
standing when a value that the writer saw has gone since, which covers
[some stale edits but not all](stale-edit-undoes-a-check-out.md). A list for each
field would have changed the encoding of signed updates, and is not needed.

**Cost.** An edit from a stale form may show a disagreement with a removal that its writer did know of.

**Test.** `a_removal_in_one_field_does_not_let_an_edit_replace_an_unseen_value_in_another` and
`a_stale_edit_disagrees_with_a_removal_that_it_missed` in `crates/record/tests/records.rs`. `crates/record/tests/model.rs` holds
the merge against a plain model, in every causal order.
