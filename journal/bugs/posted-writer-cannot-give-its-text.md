# A phone in a new district cannot give out its own text

Status: fixed

**How it showed.** In an independent test of districts, a laptop waited 150 seconds for a text beside the phone that had written it, and still showed it.

**Cause.** The hub built the writer's proof from the segment, and the new district has only the edition.

**Fix.** The writer sends a proof with each text. Once a write is settled, the phone no longer has its signature. It then signs a restatement: the text's digest, and those of the update's values that are still in its copy of the record.
That signature has a purpose of its own, so no log takes it for a write.

**Cost.** A phone that has taken its records back after a wipe restates what its hub gave it.

**Test.** `crates/lab/tests/stories/mended/posted-writer-cannot-give-its-text.story`, and `only_its_writer_can_restate_an_update`.
