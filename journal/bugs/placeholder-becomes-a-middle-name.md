# "N/A" became a middle name

Status: fixed

**How it showed.** "Ana Maria Ruiz" did not find "Ana N/A Ruiz". It was found by an independent test of imported files.

**Cause.** Seven errors were known, and only in required columns. Placeholders had separate lists for a few columns. Any year was
believed.

**Fix.** `crates/sheets/src/cell.rs` classes every cell. Errors are known by their shape, in any language. A date of news must be
from 2005 on, and a planned departure within a year.

**Test.** `errors_placeholders_and_impossible_dates_are_never_values` in `crates/lab/tests/desk/misread.rs`.
