# Another district's roster travels at many times its size, and stalls the laptop

Status: fixed

**How it showed.** In an independent test of districts, a roster's 0.5 MB of text travelled as 48 MB. One read of it then held up the laptop's writes for 19
seconds.

**Cause.** A segment keeps only the last signature of a writer's run, so each text's proof had the whole rest of the run. That is quadratic, and every read verified all the proofs again.

**Fix.** A bundle keeps a few of its writers' signatures as checkpoints, so that a proof has at most 64 updates after its own. A read verifies each proof once after a start.
We did not put the checkpoints in segments: at about 9 bytes for an update, summaries cannot spare them.

**Cost.** About 70 bytes in a bundle for every 65 updates of one writer that follow a text. A text that an earlier release sealed has no checkpoint, so its proof stays as long as it was.

**Test.** `crates/lab/tests/stories/mended/far-roster-outgrows-a-pass.story`, and `a_proof_stays_short_in_a_long_run_and_a_false_checkpoint_is_passed_over`.
