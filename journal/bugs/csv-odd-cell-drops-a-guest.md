# One odd cell kept a guest off the roster

Status: fixed

**How it showed.** An age of "?" or "34.0", or a sex of "W", left the whole row out. It was found by an independent test
of the desk.

**Cause.** Optional cells were checked as strictly as required ones.

**Fix.** An age is stored as it was written, and a sex that is not known goes into the notes. An older test expected
such a row to be left out, and now expects it to be stored.

**Test.** `odd_cells_and_unknown_columns_stay_with_their_guest` in `crates/lab/tests/desk/sheets.rs`.
