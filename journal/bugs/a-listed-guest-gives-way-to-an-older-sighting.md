# A guest who is listed as here gives way to a sighting from before the list

Status: fixed

**How it showed.** An independent test of the desk imported an uninjured guest with a date of arrival. A sighting from between the arrival and the list led the card.

**Cause.** `guests_timing` dated a stay by its arrival alone.

**Fix.** A stay is an interval, from its arrival to its latest dated row. It outdates a sighting of the person alive from before that row. Other news from inside it is shown beside it. Dating the stay by its row alone was not tried, since a stale register could then bury a death.

**Test.** `a_guest_who_is_listed_after_a_sighting_is_in_the_shelter` in `crates/lab/tests/desk/backdated.rs`.
