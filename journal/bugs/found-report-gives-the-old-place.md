# A found woman seemed to be where she went missing

Status: fixed

**How it showed.** Her report said "Alive" and "Place: Lake". It was found by an independent test of casework at the desk.

**Cause.** The page worked this out by itself, from one entry.

**Fix.** The page words a place as every line of news does.

**Test.** `a_report_that_says_alive_keeps_its_family_waiting_and_its_old_place_in_the_past` in `crates/lab/tests/desk/latest.rs`.
