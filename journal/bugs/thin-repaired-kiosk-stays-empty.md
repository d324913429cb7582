# A repaired laptop's kiosk stayed empty after a thin link had restored it

Status: fixed

**How it showed.** All that was lost had come back, and the kiosk showed nobody. It was found by an independent test of the links, on real processes.

**Cause.** A thin link skipped `settle_past`, which ends a repair's doubt.

**Fix.** It is called for every link. If the last segments are still in the batch, it is called again once the log has them.

**Test.** `a_repaired_shelter_vouches_for_its_marks_once_it_has_caught_up` in `crates/replica/src/thin/fault_tests.rs`.
