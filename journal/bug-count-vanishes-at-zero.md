# A count vanishes if amounts cancel after it was unset

Status: open, not tried

**How it showed.** After `unset`, +5 and -5, the field reads as absent and not as 0. It was found by an independent test of the
API and the command line.

**Cause.** A removal records only the sum of the amounts that it saw, so no amounts and amounts that cancel look alike.

**Fix.** None yet. Telling them apart takes the number of amounts in every stored record and signed update.

**Test.** `known_bug_amounts_that_cancel_after_an_unset_show_as_zero` in `crates/record/tests/records.rs`.
