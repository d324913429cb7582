# An erasure mistakes whose marks a guest with a slash in their id has

Status: open

**How it showed.** An independent tester, a model, read it in the code. A program may call a guest `guest/B/12` through the API. The desk and imports never do. Erasing that guest left their notes on show, and erasing a guest `B` took the notes of `B/12`.

**Cause.** A mark's field is `of/GUEST/MARK`, and marks have slashes too. So the guest's id was taken to end at its first slash.

**Fix.** The screen hides every field that could be an erased guest's, and indexes and caches lose the short ones. A shelter refuses to order or confirm the erasure of `B` while `B/12` is on the roster and is not erased too.

**What is left.** A long note of `B/12` is hidden, but its text is not destroyed. Release 0.3.0 decides by the first slash which texts an erasure takes, and treats a peer that offers any other tombstone as a forger. So destroying it needs a new wire version. And `B` cannot be erased alone.

**Test.** `a_slash_in_a_guests_id_neither_leaves_their_marks_nor_gives_them_to_another_guest` in `crates/replica/src/erasure/kin_tests.rs`. `known_bug_the_long_note_of_a_guest_with_a_slash_in_their_id_is_destroyed` there is expected to fail.
