# A sighting's new place never reached an importer

Status: fixed

**How it showed.** The next import called the note already here. It was found by an independent test of the desk.

**Cause.** A note's id and date depended on its status alone.

**Fix.** Every element says when its person last changed, and an importer compares digests of the contents when those
times are equal. A new place also moves the date of the latest note.

**Test.** `random_histories_give_each_person_the_same_status_and_place_in_another_fleet` in
`crates/lab/tests/desk/pfif.rs`.
