# A PFIF note that was left out dropped its death

Status: fixed

**How it showed.** It was a documented limit. A `believed_dead` note with a bad date, or one whose person was left out or had not come, left the kiosk saying "Alive".

**Cause.** Only the importers of sheets stored the facts of rows that they left out. PFIF streams, and counted such an element and forgot it.

**Fix.** Every element that fails passes through one `tally`, which gives its facts to the same `left_out::honour`. Facts now have the key of the person's id as well as a name, so a stand-in for a nameless note is linked to a person who is imported later.

**Cost and limits.** Unread text that is no death makes no stand-in, as for sheets. If the person's id is at fault and the note has no name, nothing can say whom it is about.

**Test.** `a_death_outlasts_a_pfif_element_that_is_left_out` in `crates/lab/tests/desk/unread.rs`.
