# A widow was imported as dead, and guests who were here were checked out

Status: fixed

**How it showed.** An independent test of the clients imported the statuses "Deceased spouse" and "Transferred today from South". A test of the desk had found "Left to fetch water". Each import exited with 0.

**Cause.** The importer and the desk each had a rule that looked at the first word or two.

**Fix.** `Presence::read` is the one rule for both. It reads a cell only if every word is understood, and any other row is left out with a reason.

**Cost.** True departures in free words, such as "Transferred to South camp", are left out until the cell is corrected.

**Attempt.** Allowing any words after "died of" let "Died of cholera (mother)" through, and was withdrawn. The first fix read stored notes strictly too, so an upgrade turned "Deceased - drowned" into a check-out, which an independent test found. The stored note of a departed guest goes by its first word again (`a_death_that_an_earlier_release_imported_is_still_one`).

**Test.** `a_status_that_is_not_wholly_understood_is_left_out` in `crates/lab/tests/desk/doubtful_cells.rs`, and the unit test in `crates/desk/src/presence.rs`.
