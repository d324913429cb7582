# A second shelter ignored an imported person's id

Status: fixed

**How it showed.** A corrected name made a second person, and a withdrawal did nothing. It was found by an independent
test of the desk.

**Cause.** Only the importing device had a list of ids. Any other searched by name.

**Fix.** Every device indexes the fingerprint of the id.

**Cost.** Two rows of the index for each imported person and note.

**Test.** `an_id_is_one_person_at_every_shelter_even_if_two_imported_it_before_they_met` in
`crates/lab/tests/desk/pfif.rs`.
