# A word that was replaced all through an export was ignored

Status: fixed

**How it showed.** `insulin` was replaced by `aspirin` everywhere in an export. The import kept the old note, and said nothing of it. It was found in rerunning an independent test of the clients.

**Cause.** A short cell stands for itself in a row's `version`, so the replacement changed that too, and the cell looked unedited.

**Fix.** A `version` has a checksum. A row whose checksum is wrong is left out by name, if its record is here.

**Cost.** A `version` is 5 characters longer. An earlier release ignores the checksum, and its own exports have none.

**Test.** `a_word_that_is_replaced_all_through_an_export_is_never_ignored` in `crates/lab/tests/desk/sheets.rs`.
