# One changed note in 65,536 was ignored

Status: fixed

**How it showed.** A dose went from 167 to 246 units in a sheet, and the import said that the row was already here. It was found by an independent test of the clients.

**Cause.** Notes were compared by keys of 16 bits.

**Fix.** A note whose key is unchanged is also compared by its text.

**Test.** `a_note_changes_though_its_short_key_stays_the_same` in `crates/lab/tests/desk/sheets.rs`.
