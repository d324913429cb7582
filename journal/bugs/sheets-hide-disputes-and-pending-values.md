# Sheets took a disputed or absent value for a plain one

Status: fixed

**How it showed.** Counts of 480 and 12 were exported as 480, and a recount settled nothing. A shelter with only
summaries exported a blank item, dropped a guest from the export and from Print, and made a second stock. It was found
by an independent test of the clients.

**Cause.** Only the first value of a field was read, and a pending one was read as empty.

**Fix.** Exports have a column for differing accounts, and say what they lack, as does Print. A stocktake settles a
dispute. A row is known again by its digests, which are in the summary.

**Test.** `counts_that_differ_are_both_exported_and_a_stocktake_settles_them` in `crates/lab/tests/desk/sheets.rs`, and
`a_shelter_with_only_summaries_says_what_its_exports_lack` in `crates/lab/tests/desk/valley.rs`.
