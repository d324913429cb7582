# A held-back edit brought back a person whose erasure was final

Status: fixed

**How it showed.** A phone logged a sighting about Ana, and then corrected it. Both writes were held back at a shelter, which erased her. `held-back` printed the correction, and `--write-again` published it as a record with no create, which a search found.
The hidden sighting could not be written again, so exports stayed incomplete. It was found by an independent tester, a model.

**Cause.** Only a create was tested for being a straggler, and only against the records that the shelter could show.

**Fix.** A listed write is hidden if its record is, or if it rests on a held-back create that is, by any number of steps. That create must be written again first. It then becomes a straggler, which hides the rest and is listed for staff.

**What it cost.** While there are erasures, each page of the list reads the held-back creates that its writes rest on.

**Test.** `what_follows_a_held_back_sighting_of_an_erased_person_is_hidden_with_it` in `crates/replica/src/client/hidden_write_tests.rs`.
