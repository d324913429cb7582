# A guest who left with no `left-as` is not known as a child, or found from another camp

Status: open, tried

**How it showed.** A program unset a guest of 15 through the API, and the kiosk then gave the place of an unlinked sighting that guessed 19. A search that a camp with no laptop sent out did not bring such a guest's name either. It was found by reading the limits of [two](check-out-forgets-a-child.md) [fixes](camp-is-not-told-of-a-departed-guest.md).

**Cause.** A record keeps nothing of a value that has been unset. The desk and the command line write `left-as` for that reason, but other programs need not, and the first releases did not.

**Fix.** In part. Such a guest [counts as a child](check-out-uncovers-a-namesake.md) for the entries that are linked to them. Counting them so for every namesake would hide the place of each adult whom such a program has moved to another roster. A device cannot write the note itself, since a phone may have no copy of the roster, and a write must have just the fields that its client sent.

**Test.** `known_bug_a_child_who_left_with_no_note_of_their_age_protects_a_namesake` in `crates/lab/tests/desk/protecting.rs` and `known_bug_a_search_that_is_sent_out_finds_a_guest_who_left_with_no_note_of_their_name` in `crates/replica/src/index/mod.rs` are expected to fail.
