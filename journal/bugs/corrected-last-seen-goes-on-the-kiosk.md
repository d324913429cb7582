# The kiosk gave a corrected place of disappearance as where somebody was

Status: fixed

**How it showed.** In an independent test of the desk, one shelter set a report to alive while another, which had not heard, corrected where she was last seen. The kiosk and the export then gave that as her place.

**Cause.** A report's place counted as current whenever its clock was later than the status's.

**Fix.** The edit form writes `follows/place` with a place, which names the status that was on the screen. A place is current only if it names the present status, or was written with it. A place from the API must be later on the same device, or, if the desk wrote the status, over 14 hours later on another.

**Cost.** A place that the API wrote on another device, within 14 hours of a status from the desk, is kept off the kiosk until it is written again.

**Test.** `a_place_that_was_corrected_while_she_was_missing_is_not_where_she_is` and `a_place_from_another_device_counts_if_its_writer_saw_the_status` in `crates/lab/tests/desk/telling.rs`.
