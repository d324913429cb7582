# A wiped laptop's sighting did not answer its own report

Status: fixed

**How it showed.** The woman stayed on the missing list. It was found by an independent test of casework at the desk.

**Cause.** The sighting had a lower sequence number than the report, so the two had no order.

**Fix.** Where one device's numbers and clock disagree, a report gives way to news of a later time, as it does to another device's.

**Test.** `a_laptop_that_has_lost_its_disk_can_answer_its_own_report` in `crates/lab/tests/desk/latest.rs`.
