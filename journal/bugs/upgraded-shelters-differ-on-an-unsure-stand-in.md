# After an upgrade, two shelters differed on a record that had been ruled on

Status: fixed

**How it showed.** An independent attempt to break [the new merge of stand-ins](false-marker-makes-replicas-differ.md), which introduced it, made a ruling under `83838f7` for a phone that had lost its disk, and then upgraded. At one version, one shelter had her reunited, and another dead as well.

**Cause.** That release marked such a stand-in `unsure`, and did not treat its values as twins of the original's. The new merge did, and needed notes that the stored record lacked.

**Fix.** A stand-in that is marked `unsure` merges as it did, so stored and fresh records agree on every device with no migration. New stand-ins say `doubtful`, and are twins. In the old case a corrected value can still come back beside its correction when the original arrives, as a dispute that everybody sees.

**Test.** `a_record_that_an_earlier_release_stored_with_an_unsure_stand_in_merges_like_a_fresh_one` in `crates/record/src/again.rs`, and the property test of markers in `crates/record/tests/model.rs`.
