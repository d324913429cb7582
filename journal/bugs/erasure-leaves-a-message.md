# A message about an erased woman stayed on a namesake's entry

Status: fixed

**How it showed.** An independent tester, a model, sent a message from a woman's report while a namesake's sighting was linked to it. After the link was undone and she was finally erased, the namesake's page still gave the message.

**Cause.** A message is copied to an entry of each camp that it is for, and the copy did not say whose page it came from.

**Fix.** The copy's field is `message/ID/ENTRY`. The screen hides it with that entry, and a final erasure takes it out of every index and cache. Release 0.3.0 takes the longer name for the message's id, and shows it as before.

**Cost and limits.** A message that release 0.3.0 sent names nobody, and stays where it is. Like every short value, a message stays in the signed log.

**Test.** `a_message_goes_with_the_person_from_whose_page_it_was_sent` in `crates/lab/tests/desk/erasing_one.rs`, and `a_final_erasure_takes_the_copies_of_a_persons_messages_and_spares_only_what_protects_others` in `crates/replica/src/erasure/kin_tests.rs`.
