# An export that came ahead of its records doubled the guests and the stock

Status: fixed

**How it showed.** In an independent test of imports, one shelter imported another's exports before the records had arrived. The stock was then listed twice, and a guest who had checked out stayed on the kiosk.

**Cause.** An id that was unavailable counted as no id, because it could be another fleet's.

**Fix.** A row's `version` ends with the mark of its fleet and camp. A row from another camp of this fleet whose record is not here is left out by name.

**Cost.** Exports that an earlier release made have no such mark.

**Test.** `an_export_that_comes_ahead_of_its_records_makes_no_second_ones` in `crates/lab/tests/desk/sheets.rs`.
