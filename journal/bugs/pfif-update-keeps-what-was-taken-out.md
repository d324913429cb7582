# A new version kept what its source had taken out

Status: fixed

**How it showed.** A wrong age, a description and a phone number stayed, and were exported. It was found by an
independent test of the clients.

**Cause.** An update only ever set fields.

**Fix.** It unsets what the import wrote and the new version lacks. A withdrawal, or an export that says it is
incomplete, erases nothing.

**Test.** `a_later_version_replaces_what_the_file_changed_and_is_no_news_of_its_person` in
`crates/lab/tests/desk/pfif.rs`.
