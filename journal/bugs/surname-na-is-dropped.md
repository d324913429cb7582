# The surname NA was dropped

Status: fixed

**How it showed.** "NA, Young-mi" became "Young-mi".
An earlier fix to the importer caused it, and an independent test of that fix found it.

**Cause.** Its case was compared only with the row's other names.

**Fix.** It is also a name in a column of capitals.

**Test.** `a_new_bed_a_surname_in_capitals_and_a_plain_departure_are_taken_as_written` in `crates/lab/tests/desk/stays.rs`.
