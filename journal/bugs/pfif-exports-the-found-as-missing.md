# An export followed only one direct link

Status: fixed

**How it showed.** A death that was logged from an earlier sighting, a confirmed guest, and a second relative's report
all went out with the wrong status. It was found by an independent test of the clients.

**Cause.** The export had its own idea of who is one person.

**Fix.** It takes each person, and their latest news, from the same place as the pages. Every report gets a note for
each of the person's entries.

**Test.** `random_histories_give_each_person_the_same_status_and_place_in_another_fleet` in
`crates/lab/tests/desk/pfif.rs`.
