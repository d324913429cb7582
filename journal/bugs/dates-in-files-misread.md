# Dates in files were misread with no question

Status: fixed

**How it showed.** An independent tester, a model, showed that `27-01-20` was read as a day of 2020, which checked a guest out, and that a death at `00:00:00` was hidden by a sighting that morning. Its leads added `Jan-27`, read as 27 January of last year, and a list with only a date of death, shown as "Seen just now".

**Cause.** A year of two digits was always taken to be last. Midnight was taken literally, though databases write days so. A date of death counted only where it replaced a date seen.

**Fix.** An import asks if a date is within a year of now with its year first, and nearer to now than in any other order, unless another cell rules that order out. `--dates year-first` answers it. Asking whenever the year could be first was rejected: `25/12/26` could be, and so could nearly every date that imports correctly today. Midnight is its whole day. A recent month and year is no date. A date of death dates a row that has no other.

**Cost.** A file whose only dates are like `27/01/26`, imported in January 2027, now needs `--dates`. An event at exactly midnight has an open order within its day.

**Test.** The cases in `crates/sheets/src/date.rs` and `crates/sheets/tests/reading.rs`, and `a_listed_death_at_midnight_…` and `a_list_with_only_a_date_of_death_…` in `crates/lab/tests/desk/deaths.rs`.
