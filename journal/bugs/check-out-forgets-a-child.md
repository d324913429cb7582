# A check-out put a child's place on the kiosk, and brought back a corrected name

Status: fixed

**How it showed.** In an independent test of the desk, a guest of 15 was linked to a sighting that guessed 19. Once she had checked out, the kiosk gave the sighting's place. A search also listed a guest who had left under a name that had been corrected.

**Cause.** A check-out removed the guest's whole value, and the search then had only the list of every name that the field had ever held.

**Fix.** [`of/GUEST/left-as`](mark-on-a-departed-guest-covers-nobody.md) keeps the age and the last name, and the kiosk and the search go by it. The desk and the command line write it. A client that unsets a guest through the API [should write it too](guest-who-left-with-no-note.md).

**Test.** `a_guest_who_has_left_is_still_a_child` in `crates/lab/tests/desk/protecting.rs`. `a_name_that_was_corrected_does_not_come_back_at_a_check_out` in `crates/lab/tests/desk/telling.rs`.
