# A new version of a person made them missing again

Status: fixed

**How it showed.** A changed description outranked the note that said she was alive. It was found by an independent test
of the desk.

**Cause.** Each version wrote the status "missing" again, with its own date.

**Fix.** Only the first version writes a status and its date.

**Test.** `a_later_version_replaces_what_the_file_changed_and_is_no_news_of_its_person` in
`crates/lab/tests/desk/pfif.rs`.
