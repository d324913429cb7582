# An import said that it had marked a name that it could not decode

Status: fixed

**How it showed.** An independent tester, a model, found it on real processes of `9632559a`. For a file in Windows' Turkish encoding, the report said that a garbled name was marked. The kiosk still gave her place.

**Cause.** A cell with bad bytes kept its lossy decoding, and a row that is left out still acts on its name.

**Fix.** The reader replaces the whole cell with one placeholder, which is no name. The report then says that nobody has been marked.

**Test.** `text_that_is_not_utf_8_is_neither_stored_nor_vouched_for` in `crates/lab/tests/desk/left_out_rows.rs`.
