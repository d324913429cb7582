# An import put several guests' long notes in one text

Status: fixed

**How it showed.** It was a known issue. A final erasure could not destroy a guest's note, since [the text was also another guest's](text-shared-with-another-guest-is-not-destroyed.md).

**Cause.** An import packed new guests into writes by size alone.

**Fix.** A pack has the long values of at most one guest. The new test then still failed: the mark for unread text quoted the note in a list of under 160 characters, which travels in the summary and is never destroyed. Such a mark is now padded until it is long.

**Cost.** A roster whose guests all have long notes takes one write for each guest. Importing 3,000 such guests on six rosters took 2.5, 3.0 and 2.9 s, against 0.4, 0.8 and 0.5 s at `9632559a`. The runs alternated on a busy machine. The new program was a development build with its assertions on and the old one a release build, so the ratio overstates the cost by an unknown amount.

**Test.** `the_long_note_of_an_imported_guest_is_destroyed_beside_other_guests_notes` in `crates/lab/tests/desk/erased_matches.rs`.
