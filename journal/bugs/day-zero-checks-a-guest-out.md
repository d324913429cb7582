# Day zero checked a guest out

Status: fixed

**How it showed.** A guest left on 12/30/1899. It was found by an independent test of imported files.

**Cause and fix.** See [placeholder-becomes-a-middle-name.md](placeholder-becomes-a-middle-name.md).

**Test.** `errors_placeholders_and_impossible_dates_are_never_values` in `crates/lab/tests/desk/misread.rs`.
