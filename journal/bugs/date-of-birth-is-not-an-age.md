# The kiosk gave the place of a child whose file had only a date of birth

Status: fixed

**How it showed.** In an independent test of imports, a person born 15 years before was sighted with a guess of 19, and the kiosk gave her place.

**Cause.** `date_of_birth` was put aside for export, so her age was unknown.

**Fix.** It is stored as `pfif/born`, and stands for the age of a person who has none. An export gives back only the date.

**Test.** `a_date_of_birth_shows_who_is_a_child` in `crates/lab/tests/desk/pfif.rs`.
