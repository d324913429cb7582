# Replace All with a longer text erased hand-outs

Status: fixed

**How it showed.** Rice was exported at 100, and 60 were handed out. The word "shelf" was replaced with "back store room" all through the file, and importing it set the count to 100. It was found by an independent test of the clients.

**Cause.** The replacement also changed the row's `version`, which then no longer had the form of one. The row was taken for another system's stocktake before [its checksum](replace-all-hides-an-edit.md) was looked at.

**Fix.** A row whose `id` is that of a record keeps a `version` that still has an export's separators. If that is malformed and the record is here, the row is left out by name.

**Cost.** Such an edit must be made again in a fresh export.

**Test.** `a_word_that_is_replaced_by_a_longer_text_all_through_an_export_erases_no_hand_out` and `another_systems_id_that_looks_like_a_records_does_not_make_its_sheet_an_export` in `crates/lab/tests/desk/sheets.rs`.
