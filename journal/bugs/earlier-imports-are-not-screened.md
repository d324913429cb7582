# Text that an earlier release imported was not screened

Status: fixed

**How it showed.** It was a documented limit. A guest whom 0.2.0 imported with the note "Deceased" was still "Alive" after the upgrade.

**Cause.** Screening happened only during an import.

**Options.** A migration that writes the marks would leave a gap at each start, and would miss the records of a shelter that has been lost. It was not built.

**Fix.** An import's own mark now says that it has screened its row. Where it does not, the stored text is screened when it is read, and waits under the code `earlier`.

**Cost and limits.** Earlier releases did not store titles, and the very first left no marks, so nothing on a device can show those. Places and contacts are screened as the other text is. The test makes its old records by removing the new marks, and does not run an old program.

**Test.** `text_that_an_earlier_release_imported_waits_too` and `a_place_or_a_contact_that_an_earlier_release_imported_waits_too` in `crates/lab/tests/desk/unread.rs`.
