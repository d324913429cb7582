# A retracted note returns if its person was withdrawn and has come back

Status: fixed

**How it showed.** An independent test of [the fix for retractions](pfif-retracted-death-returns.md) loaded a file that both withdrew a person and retracted her death, then one that brought her back, and then the oldest file. She was shown as dead. If the death had been imported first, and the withdrawal's `expiry_date` was the start of 1970, her return alone showed the retracted note's place again. A desk's export uses that date for a sighting that has been linked to a report.

**Cause.** `People::add` stores no note for an expired person, not even a retraction. A retraction is also only an expiry of 1970, so `pass_to_notes` takes it for the person's equal one, and lifts both.

**Fix.** A retraction is stored even if its person has been withdrawn, without their name, age or sex. A person's return no longer lifts an expiry that the note's own digests show to be its own.

**Cost.** Each such retraction takes one hidden record.

**Test.** `a_retraction_is_remembered_if_its_person_is_withdrawn_at_the_time` and `a_retraction_outlasts_a_persons_expiry_of_1970` in `crates/lab/tests/desk/pfif.rs`.
