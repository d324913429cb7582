# A system that followed the PFIF export went on showing a protected or erased person

Status: fixed

**How it showed.** An independent tester, a model, found it on real processes of `9632559a`. There were four ways. A placeholder was older than its person. An earlier file undid a placeholder. A sighting that had gone out ahead of its report was never withdrawn. An erasure gave no placeholder at all.

**Cause.** A placeholder's version came from one entry, while the person's came from all their entries and their relatives' marks. Some causes of a withdrawal, such as a visitor's card, raise no version. The export also guessed that an answer had only ever been a note.

**Fix.** Every entry that has ever been tied to the others gives the same version, which also counts each order and undo of an erasure. An importer keeps a placeholder against an equal version. Any sighting that is left out gets a placeholder, but for an imported note, and so does each erased entry. The cost is a longer file, and that somebody whose card is taken back stays withdrawn at a partner until their next change.

**Test.** `an_erasure_withdraws_a_person_from_an_importer_and_its_undo_brings_them_back` and the two tests after it, in `crates/lab/tests/desk/pfif.rs`.
