# A repaired vehicle never again showed its edit of a record that had yet to reach it

Status: fixed

**How it showed.** It was found by reading. After a repair, a vehicle answered "unavailable here" for such an edit where it would have shown it as partial, however many shelters it had met since.

**Cause.** The row that says that a repair has emptied the cache was removed only when another device served as the hub, and a vehicle is always its own hub.

**Fix.** The row also goes when the log has caught up with a shelter's or a vehicle's.

**Test.** `a_repaired_vehicle_that_has_caught_up_shows_its_edit_of_a_record_that_has_yet_to_reach_it` in `crates/replica/src/salvage/wait/tests.rs`.
