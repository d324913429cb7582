# Another district's roster travels at many times its size, and stalls the laptop

Status: open

**How it showed.** In an independent test of districts, a roster's 0.5 MB of text travelled as 48 MB. One read of it then held up the laptop's writes for 19
seconds.

**Cause.** From reading the code: `Log::writer_proof` in `crates/replica/src/log/writer_proof.rs` sends the rest of the writer's run with each text, which is
quadratic. `BodyReader::get` verifies those proofs during a read.

**Fix.** None has been tried.

**Test.** `crates/lab/tests/stories/open/far-roster-outgrows-a-pass.story` is expected to fail. It passes if three edits write the same texts. No test covers
the slow read.
