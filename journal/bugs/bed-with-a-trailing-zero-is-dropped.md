# A move from bed 2.1 to 2.10 was dropped

Status: fixed

**How it showed.** The row counted as already here.
An earlier fix to the importer caused it, and an independent test of that fix found it.

**Cause.** The two were taken for spellings of one number.

**Fix.** A bed or an age counts as respelt only if it has plainly become a date.

**Test.** `a_new_bed_a_surname_in_capitals_and_a_plain_departure_are_taken_as_written` in `crates/lab/tests/desk/stays.rs`.
