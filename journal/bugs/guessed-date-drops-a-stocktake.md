# A guessed date made a newer stocktake count as older

Status: fixed

**How it showed.** A stocktake dated `11/12/2026` was read as of 11 December, and the next, dated `11/20/2026`, was dropped as already here. So was one at `2:00` in the afternoon after one at `9:00`. It was found by an independent test of the clients.

**Cause.** Once [more forms of date were read](stocktake-dates-erase-hand-outs.md), a guess was enough to drop a row.

**Fix.** Only a row whose own date is written as `YYYY-MM-DD` is dropped for being dated before an earlier import.

**Cost.** An older sheet with dates in another form is held back only by its file's time and by the rows that the desk remembers, as it was before those forms were read. A row with an ISO date is still compared with an earlier date that was guessed.

**Test.** `a_date_that_may_have_been_misread_does_not_drop_a_newer_stocktake` in `crates/lab/tests/desk/sheets.rs`.
