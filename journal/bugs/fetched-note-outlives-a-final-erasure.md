# A fetched note outlived a final erasure

Status: fixed

**How it showed.** A hostile world broke `Destroyed`, and an independent tester, a model, traced it and repeated it on real processes. A phone fetched a report and its note. Later news pushed their summaries out of its log, and after the erasure it kept the note.

**Cause.** A fetched text is stored under its update's id alone, and the sweep learned an edit's record only from the log.

**Fix.** Once any erasure is final, a phone or a vehicle keeps a fetched text only if its log, its index or the text's own proof says whose it is, or somebody is still asking for it. It checks that in each sweep and each tidying. A text or an addendum whose proof names an erased record is never stored.
Storing the record's id beside each text would not have helped the texts that are stored already.

**Cost.** A text that nothing names could not be shown, but would have to be fetched again if its record came back. A device with such texts reads its index once in each tidying. That was not timed.

**Test.** The story `fetched-note-outlives-a-final-erasure`, and `a_fetched_note_goes_though_its_summary_has_left_the_log_and_another_persons_stays` in `crates/replica/src/erasure/destruction_tests.rs`.
