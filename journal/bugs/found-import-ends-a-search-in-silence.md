# An imported person's card vanished when she was found

Status: fixed

**How it showed.** The sighting came from another file, and nothing was announced. It was found by an independent test of the clients.

**Cause.** Any entry that was as first imported was taken for the report's own history.

**Fix.** Only the notes that came with the report are, unless those say that she had been found.

**Test.** `an_imported_sighting_that_is_linked_to_an_imported_report_is_news` in `crates/lab/tests/desk/announcing.rs`.
