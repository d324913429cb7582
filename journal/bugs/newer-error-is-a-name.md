# A newer error became a name

Status: fixed

**How it showed.** "#SPILL!" was checked in. It was found by an independent test of imported files.

**Cause and fix.** See [placeholder-becomes-a-middle-name.md](placeholder-becomes-a-middle-name.md).

**Test.** `errors_placeholders_and_impossible_dates_are_never_values` in `crates/lab/tests/desk/misread.rs`.
