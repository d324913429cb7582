# The kiosk showed a stranger in place of the person sought

Status: fixed

**How it showed.** A search for Maria Santos, who was in a shelter, gave only Marta Santos, at another. It was found by
an independent test of the desk.

**Cause.** Entries with a like name and age were grouped as one person, and the kiosk showed only the newest of a group.

**Fix.** Only a link that somebody has made joins two entries (`Graph::person`).

**Cost.** Unlinked entries of one person are now separate cards.

**Test.** `two_strangers_with_like_names_are_two_people` in `crates/lab/tests/desk/telling.rs`.
