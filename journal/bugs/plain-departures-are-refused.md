# Plain departures were refused

Status: fixed

**How it showed.** "Left with family" left its row out.
An earlier fix to the importer caused it, and an independent test of that fix found it.

**Cause.** Too few words were allowed after a word for leaving.

**Fix.** Only "left" and "moved" need a known word after them, and more are known.

**Test.** `a_new_bed_a_surname_in_capitals_and_a_plain_departure_are_taken_as_written` in `crates/lab/tests/desk/stays.rs`.
