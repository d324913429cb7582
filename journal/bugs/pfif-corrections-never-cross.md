# Corrections and verdicts never reached an importer

Status: fixed

**How it showed.** A death that was taken back, "Same person", "Not them" and a corrected age were left out of the next
export, or ignored by its importer. It was found by an independent test of the clients.

**Cause.** An imported person who was missing got no note. A note's id did not depend on its person. The age that was
put aside won over the record's.

**Fix.** A status from the desk always has a note. A note's id names its person, and one that no longer applies is
issued again as withdrawn. Corrected fields win.

**Cost.** Exports have a withdrawn note for each link that has been undone.

**Test.** `an_export_gives_no_disputed_death_no_flooded_place_and_takes_back_a_mistake` in
`crates/lab/tests/desk/pfif.rs`, and `random_histories_give_each_person_the_same_status_and_place_in_another_fleet` in
`crates/lab/tests/desk/pfif.rs`.
