# Faulty hashtags were checked in

Status: fixed

**How it showed.** With `#item+2024` in most cells, "#beneficiary+name" became a guest. It was found by an independent test of
imported files.

**Cause and fix.** See [import-as-shown-drops-rows.md](import-as-shown-drops-rows.md).

**Test.** `no_row_of_data_is_taken_for_headings_or_hashtags` in `crates/lab/tests/desk/misread.rs`.
