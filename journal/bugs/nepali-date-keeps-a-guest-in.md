# A date of Nepal's calendar kept a guest in

Status: fixed

**How it showed.** A past departure in the year 2082 counted as planned. It was found by an independent test of imported files.

**Cause and fix.** See [placeholder-becomes-a-middle-name.md](placeholder-becomes-a-middle-name.md).

**Test.** `errors_placeholders_and_impossible_dates_are_never_values` in `crates/lab/tests/desk/misread.rs`.
