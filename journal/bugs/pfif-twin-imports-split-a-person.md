# Two shelters that imported one file split each person in two

Status: fixed

**How it showed.** Later news or a withdrawal reached one twin, and the export had one id twice. It was found by an
independent test of the clients.

**Cause.** Nothing treated records with one id as one person.

**Fix.** The index links them. Only the latest of them counts as news, a withdrawal hides them all, and an import
updates them all.

**Test.** `an_id_is_one_person_at_every_shelter_even_if_two_imported_it_before_they_met` in
`crates/lab/tests/desk/pfif.rs`.
