# Checking a child out put her place on the kiosk

Status: fixed

**How it showed.** A guest of 15 had an unlinked sighting that guessed 19. Once she was checked out, the kiosk gave its place. Of an adult who had left, it said that it had no news. It was found by an independent test of the clients.

**Cause.** The kiosk searched only for guests who were present.

**Fix.** It searches for those who have left too. They count as namesakes, and are listed with "Ask at the desk" if nobody else is found. A linked guest whose age was not kept at the check-out counts as a child. [One who is not linked does not](guest-who-left-with-no-note.md).

**Cost.** The kiosk gives no place for an adult who is linked to a guest with no `left-as`.

**Test.** `a_child_who_has_left_still_protects_a_namesake_whom_nobody_has_linked`, `the_kiosk_knows_of_an_adult_who_has_left_and_lists_them_once_when_they_turn_up` and `a_guest_who_left_with_no_note_of_their_age_may_be_a_child` in `crates/lab/tests/desk/protecting.rs`.
