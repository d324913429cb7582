# A corrected place made a match only after a restart

Status: fixed

**How it showed.** The sighting had one name, and its place decided. It was found by an independent test of casework at the desk.

**Cause.** An edit of a place did not run the matching again.

**Fix.** It does, and so does an edit of an alias or a date of birth.

**Test.** `a_corrected_place_can_make_a_match` in `crates/lab/tests/desk/announcing.rs`.
