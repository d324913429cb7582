# A stray quotation mark swallowed the rest of a sheet

Status: fixed

**How it showed.** Four of five guests were missing, with "0 left out". It was found by an independent test of the desk.

**Cause.** The CSV library ends an open quotation at the end of the file, with no error.

**Fix.** A small reader of our own reports that row, and goes on from the next line. A well-formed cell that seems to
hold further rows is reported too.

**Test.** `a_stray_quotation_mark_spoils_only_its_own_row` in `crates/desk/src/exchange/sheet.rs`.
