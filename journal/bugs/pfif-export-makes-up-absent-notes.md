# An export gave "Alive" in place of notes that had not arrived

Status: fixed

**How it showed.** Nothing warned of it, and a whole export did not replace it. It was found by an independent test of
the desk.

**Cause.** A pending text was read as an empty one.

**Fix.** The note and the end of the file say what is lacking, and the command exits with 1. A whole export fills the
text in, and an incomplete one never erases it.

**Test.** `text_that_an_export_lacked_is_made_good_by_a_whole_one_and_never_erased` in `crates/lab/tests/desk/pfif.rs`,
and `a_shelter_with_only_summaries_says_what_its_exports_lack` in `crates/lab/tests/desk/valley.rs`.
