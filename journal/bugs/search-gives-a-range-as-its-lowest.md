# An age of "15-25" was shown as "15 years old"

Status: fixed

**How it showed.** This was in the staff's search. An older test demanded it, and now demands the range. It was found by an independent test of casework at the desk.

**Cause.** The card printed only the lowest age.

**Fix.** Every page words an age with one function.

**Test.** `a_range_of_ages_is_searched_for_and_shown_whole` in `crates/lab/tests/desk/latest.rs`.
