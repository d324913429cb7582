# A guest who came and went between two passes left no news

Status: fixed

**How it showed.** She checked in and out at one camp before the next truck, and her family at another was never told.
It was found by an independent test of the clients.

**Cause.** A check-out unsets the guest, and a search listed only current names.

**Fix.** A search can ask for `departed` guests too. Standing searches, a person's page and the staff's search do, and
so [now does the kiosk](check-out-uncovers-a-namesake.md).

**Cost.** A roster keeps no age for a guest who has left, so they are offered to every family that waits for that name.

**Test.** `a_guest_who_had_left_before_the_news_came_is_still_offered` in `crates/lab/tests/desk/telling.rs`.
