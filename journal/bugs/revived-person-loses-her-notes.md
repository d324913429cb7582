**Fix.** An import no longer copies the expiry. A note is hidden, when it is read, if the person whom its file put it under has expired. The copies that earlier releases wrote are ignored.

Status: fixed

**Cost.** An expiry that a client set by hand on a note which an earlier release imported looks like such a copy, and is ignored too.

**Test.** `a_person_whose_expiry_another_shelter_has_lifted_keeps_her_notes` and `an_expired_persons_notes_are_hidden_on_every_page_and_are_not_written_to` in `crates/lab/tests/desk/pfif.rs`.
