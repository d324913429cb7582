# A false marker makes replicas differ on one version of a record

Status: open, tried

**How it showed.** It was found by reading [the fix for replaced stand-ins](bug-replaced-stand-in-comes-back.md), which introduced it. An independent test then showed it through the API. One shelter set a `place`, while another set its own together with the field `again/ID`, naming an unrelated edit. Once each had both writes, the first showed only its own place, and the second showed both. Commit 0d8df1a gives the same values at both.

**Cause.** The merge believes any marker. It takes the named update to have written the field, and so takes the marked value to be replaced if another value is there. If none is there yet, it keeps the value. The result depends on the order of arrival.

**Fix.** The way in through an API edit is closed. A device refuses a client's edit that sets a marker, unless it is a true copy of an edit that is stranded or held back there: the same record, changes and replaced values. A retry is still answered.

**What remains.** The merge still believes markers, so a modified program that signs its own updates can make replicas differ. A record keeps no history, so it cannot tell an original whose value was replaced from one that never wrote the field. Dropping the marked value in both cases would let a false marker erase a value and leave none. The markers of a create are not checked. By the code, they can matter to the order only where an edit arrives before its create; no test shows that.

**Cost.** An edit can be written again only at a device that lists it, and only unchanged. Each such request looks through that device's list.

**Test.** `an_edit_with_a_marker_is_refused_unless_it_is_a_true_copy_of_a_held_back_edit` in `crates/lab/tests/carrying_on.rs`. What remains is shown by `known_bug_a_false_marker_makes_replicas_differ` in `crates/record/src/again.rs`.
