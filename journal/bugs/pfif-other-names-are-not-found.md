# A person's other names were dropped, or found nobody

Status: fixed

**How it showed.** Only the first line of `full_name` could be searched for. It was found by an independent test of the
desk.

**Cause.** A record had one name.

**Fix.** Fields named `name/…` are indexed as names too. Every line is kept for export.

**Test.** `every_name_of_a_person_finds_them_and_is_exported` in `crates/lab/tests/desk/pfif.rs`.
