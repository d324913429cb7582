# A sighting did not answer a report whose status had been edited

Status: fixed

**How it showed.** She was missing, alive and missing again. A sighting that a phone logged `--about` her report left
her on the list. It was found by an independent attempt to break the fixes.

**Cause.** `about` names a record and not one of its statuses, and two devices' clocks were not believed so close
together.

**Fix.** Between an answer and what it is about, the clocks are believed.

**Test.** `an_answer_from_another_device_answers_a_report_whose_status_has_been_edited` in
`crates/lab/tests/desk/telling.rs`.
