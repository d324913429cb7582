# A time with GMT+3 was not read

Status: fixed

**How it showed.** Its sighting was left out. It was found by an independent test of imported files.

**Cause.** The offset was passed to a parser that needs two digits.

**Fix.** It is padded first.

**Test.** `a_time_is_local_unless_it_has_an_offset_and_is_as_exact_as_it_was_written` in `crates/sheets/src/date.rs`.
