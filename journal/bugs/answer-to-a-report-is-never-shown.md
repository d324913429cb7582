# A sighting about a report never reached it

Status: fixed

**How it showed.** A sighting that was logged `about` a report, under another name, was not on its page and alerted
nobody. It was found by an independent test of the desk.

**Cause.** `about` is written on the sighting alone, and the desk could reach the sighting only by its name.

**Fix.** Devices index links in both directions (`index/links.rs`), and the desk follows them through `/v1/links`.

**Cost.** Two index rows for each link, and one more request for each step along the links.

**Test.** `an_answer_to_a_report_is_found_from_it_under_any_name_and_its_rejection_can_be_undone` in
`crates/lab/tests/desk/telling.rs`.
