# A repaired device shows a record without its own lost edit once it has met a vehicle

Status: fixed

**How it showed.** A review of the promises found it. Damage took a hand-out that had never left a phone. After the phone had met a shelter, it showed the count from before the hand-out. The same happened to an intact edit that was stranded behind a lost write.

**Cause.** The device knew a lost edit only by its id. So it could either withhold every record for good or stop waiting, and it stopped.

**Fix.** A device with no neighbour notes the record of each edit in a row of its own (`crates/replica/src/repair/unshared.rs`). After a repair, only the records with a lost or stranded edit stay withheld. `floodline stranded --write-again` ends that for a stranded edit, and `floodline carry-on` for either.

**Cost.** Such a record now needs a person, and until then so do a list that includes it and a search that it leads. Each edit that is made alone writes one more small row, which goes at the next contact. Speed was not measured.

**Test.** `a_phone_shows_nothing_older_though_damage_took_an_edit_that_never_left_it` and `only_the_record_of_an_edit_that_is_gone_waits_and_only_until_a_person_gives_it_up` in `crates/replica/src/repair/remembered_tests.rs`.
