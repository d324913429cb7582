# A note's later status was dropped after a correction

Status: fixed

**How it showed.** The import said "1 changed", and the death was shown nowhere. It was found by an independent test of
the clients.

**Cause.** A rule that was meant for a person's made-up status was applied to notes.

**Fix.** A status that the file has changed stands beside the volunteer's, as a dispute.

**Test.** `a_later_version_replaces_what_the_file_changed_and_is_no_news_of_its_person` in
`crates/lab/tests/desk/pfif.rs`.
