# A false marker made replicas differ on one version of a record

Status: fixed

**How it showed.** It was found by reading [the fix for replaced stand-ins](replaced-stand-in-comes-back.md), which introduced it. An independent test then showed it through the API. One shelter set a `place`, while another set its own together with the field `again/ID`, naming an unrelated edit. Once each had both writes, the first showed only its own place, and the second showed both.

**Cause.** The merge dropped a stand-in's value if the original had come first and the field had some other value. It kept the value if the field was empty, or if the original came later. Both conditions depend on the order of arrival.

**Fix.** Twins' values fall once an edit replaces one of them, or once the original is in the record and has no value in that field, whichever came first. A field that is left with no value reads as removed by the stand-in, so that `revoke --undo-since` finds it. The API also refuses any edit or new record with a marker, unless it is a true copy of a write that is stranded or held back there.

**Cost.** A write can be written again only at a device that lists it, and only unchanged.

**Test.** `whatever_markers_say_the_same_writes_give_the_same_record` in `crates/record/tests/model.rs` holds every causal order of writes with arbitrary markers against a plain model. See also `a_false_marker_has_the_same_effect_in_either_order` in `crates/record/src/again.rs`, and `an_edit_with_a_marker_is_refused_unless_it_is_a_true_copy_of_a_held_back_edit` in `crates/lab/tests/lab/carrying_on.rs`.
