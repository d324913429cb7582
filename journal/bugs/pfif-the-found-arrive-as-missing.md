# Somebody who was found was imported as missing

Status: fixed

**How it showed.** A confirmed sighting did not take her off the importer's list. It was found by an independent test of
the desk.

**Cause.** A person's `source_date`, which is that of their last edit, was taken as the time of "missing".

**Fix.** A note answers its person, whatever the dates. An export dates the latest news last.

**Test.** `random_histories_give_each_person_the_same_status_and_place_in_another_fleet` in
`crates/lab/tests/desk/pfif.rs`.
