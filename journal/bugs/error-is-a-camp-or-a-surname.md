# An error became a camp or a surname

Status: fixed

**How it showed.** The camp "#N/A" and the guest "Bo #REF!" were stored. It was found by an independent test of imported files.

**Cause and fix.** See [placeholder-becomes-a-middle-name.md](placeholder-becomes-a-middle-name.md).

**Test.** `errors_placeholders_and_impossible_dates_are_never_values` in `crates/lab/tests/desk/misread.rs`.
