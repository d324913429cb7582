# A guest who is listed as here gives way to a sighting from before the list

Status: open

**How it showed.** An independent test of the desk imported an uninjured guest with a date of arrival. A sighting from between the arrival and the list led the card.

**Cause.** `guests_timing` dates a stay by its arrival alone.

**Fix.** None yet. Dating every stay by its row could let a stale register bury a death.

**Test.** `known_bug_a_guest_who_is_listed_after_a_sighting_is_in_the_shelter` in `crates/lab/tests/desk/backdated.rs` is an expected failure.
