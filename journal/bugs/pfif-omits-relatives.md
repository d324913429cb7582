# An export left out relatives and "Unaccompanied"

Status: fixed

**How it showed.** It gave no warning. It was found by an independent test of the clients.

**Cause.** PFIF has no field for either.

**Fix.** They go into a person's description and a note's text.

**Test.** `an_export_has_a_childs_relatives_and_adds_nobody_to_another_fleets_reported_people` in `crates/lab/tests/desk/latest.rs`.
