# A count vanished if amounts cancelled after it was unset

Status: fixed

**How it showed.** After `unset`, +5 and -5, the field read as absent and not as 0. It was found by an independent test of the
API and the command line.

**Cause.** A removal records only the sum of the amounts that it saw, so no amounts and amounts that cancel looked alike.

**Fix.** The first amount after a removal names it, in a number that every change has and that amounts did not use. The merge then turns that removal into a count that starts from zero. Amounts that were all made without knowing of the removal, and that cancel, still leave the field unset, which is what its last writer asked for.

**Cost.** About 9 bytes in that amount, which also depends on the record as its writer had it. A stored record may have a new kind of value.

**Test.** `amounts_that_cancel_after_an_unset_show_as_zero` in `crates/record/tests/records.rs`, and `every_causal_order_gives_what_the_model_does` in `crates/record/tests/model.rs`.
