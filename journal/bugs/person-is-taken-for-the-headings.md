# A person was taken for the headings

Status: fixed

**How it showed.** A row with the cells "Shelter" and "Guest" became the headings, and three people became one. It was found by an
independent test of imported files.

**Cause and fix.** See [import-as-shown-drops-rows.md](import-as-shown-drops-rows.md).

**Test.** `no_row_of_data_is_taken_for_headings_or_hashtags` in `crates/lab/tests/desk/misread.rs`.
