# A search for "40-60" missed somebody of 60

Status: fixed

**How it showed.** No match was offered. It was found by an independent test of casework at the desk.

**Cause.** A search with no report stored only the lowest age.

**Fix.** It stores the highest too.

**Test.** `a_range_of_ages_is_searched_for_and_shown_whole` in `crates/lab/tests/desk/latest.rs`.
