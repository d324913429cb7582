# An older version's expiry hid a missing person

Status: fixed

**How it showed.** Two shelters imported two versions of one PFIF feed before they met. The older one's expiry hid the person, though the later had put it off, and importing the later one again could say that it was already here. It was found by an independent test of the clients.

**Cause.** The two imports were concurrent edits. Any expiry among them counted, and an import compared itself with only the first.

**Fix.** An entry goes by the later version, if a shelter imported that. A note whose copies of its person's expiry differ goes by its person. Importing the later version again replaces the other's values, also in the notes.

**Cost.** Until then the record's page shows both versions' values. If they differ in a name, an age or a sex that a note takes from its person, the kiosk says "Ask at the desk".

**Test.** `the_later_of_two_versions_of_a_note_is_the_news_though_two_shelters_imported_them_apart` and `the_later_of_two_versions_that_two_shelters_imported_apart_decides_the_expiry_and_settles_the_rest` in `crates/lab/tests/desk/pfif.rs`.
