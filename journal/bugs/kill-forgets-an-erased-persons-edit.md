# A kill made a shelter forget that an edit was an erased person's

Status: fixed

**How it showed.** An independent tester, a model, killed a shelter as it took in a late edit of an erased person. The shelter then stored that edit's text, or refused its tombstone and dropped an honest neighbour as a forger, with the other texts of that bundle.

**Cause.** The ids of such edits were saved one commit after their summaries, once the store had been wiped. The next start took the sweep for finished.

**Fix.** The wrapper of the disk saves what is condemned in every commit before which it has changed, and a new edit marks the sweep as unfinished. An upgrade sweeps the disk once more, for devices that this has already happened to.

**Cost.** That row is written twice for each batch of such edits, where it was written once.

**Test.** `a_kill_just_after_a_late_edits_summary_forgets_nothing_about_its_text` in `crates/replica/src/erasure/destruction_tests.rs`.
