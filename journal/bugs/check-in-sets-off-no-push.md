# A check-in, or a vehicle's report, set off no push

Status: fixed

**How it showed.** The project's own tests found that the family's desk had to ask for the text.

**Cause.** Only the bodies of creates were matched, and a vehicle's report had no camp.

**Fix.** The first shelter also matches the body of an update that checks in up to 16 guests. A vehicle's report draws bodies to up to 8 sheltered camps of its district.

**Cost and limits.** More bytes are pushed, which was not measured. [Other cases](../pushing-bodies.md#limits) are still left to the ask.

**Test.** `a_check_in_sets_off_a_push` and `a_report_that_a_vehicles_crew_made_sets_off_a_push` in `crates/replica/src/bodies/push/tests.rs`.
