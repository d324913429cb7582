# A repaired shelter's kiosk showed people whom it had been hiding

Status: fixed

**How it showed.** In an independent test of the desk, damage took a mark of "do not disclose". A truck that had been nowhere passed, and the kiosk gave that person's place. It also gave the place of a new sighting whose intact earlier namesake was a child, or dead.

**Cause.** Catching up with any peer ended the doubt about marks, even while the shelter knew that it still lacked updates. Its searches leave earlier records out meanwhile, and the desk took what was left for all the namesakes.

**Fix.** The doubt lasts until the wait has ended. The desk takes a shelter's search for complete only if it covers all that has arrived.

**Cost.** The kiosk stays closed for as long as the shelter waits. If staff open it meanwhile, it gives no places.

**Test.** `a_shelter_doubts_its_marks_for_as_long_as_it_waits` in `crates/replica/src/salvage/wait/tests.rs`, and `a_laptop_that_withholds_earlier_records_after_a_repair_does_not_rule_out_a_child_among_them` in `crates/lab/tests/desk/protecting.rs`.
