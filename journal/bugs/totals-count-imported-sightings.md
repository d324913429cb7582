# The totals counted imported people whom nobody had reported

Status: fixed

**How it showed.** Two fleets had different totals for the same entries. It was found by an independent test of the clients.

**Cause.** They counted the person that a file makes for a lone sighting.

**Fix.** An imported person with no status is not a report.

**Test.** `an_export_has_a_childs_relatives_and_adds_nobody_to_another_fleets_reported_people` in `crates/lab/tests/desk/latest.rs`.
