# A modified program can make a write lasting with a false place

Status: open, partly fixed

**How it showed.** In an independent check of the promises, an enrolled truck with a patched program told a lone phone that its report had the first position of another stream. The phone called the report lasting,
though no shelter had it. A phone did the same to its laptop.

**Cause.** Receipts speak of positions, and do not name the writes in them. A writer took one device's word for its write's position, and then took the receipts for that position as its own.

**Fix.** No mark rests on one device's word (`crates/replica/src/sync/placed`). A writer stores who named each position, and believes receipts for it only once a second device has found the write there in its own log.
That is the writer itself, or a hub that neither named the position nor owns the stream, or any other device, which then signs an *attestation*. A hub asks each peer that has the position for one, usually its keepers.
A hub with no room for summaries may meet only the truck that named the position. So what stays in doubt for five seconds goes into a notice, and the shelters that hold the write answer in theirs.
A write whose position proves false is handed in again.

**What is left.** The device that places a write can [sign two histories](two-histories-split-the-shelters.md): one with the write, for the witness, and one without it, for the shelters. That is proved once two logs with different histories meet,
and the witness's history is then copied to the shelters. But receipts that reach the writer before the proof still bring a false mark, and a forger that is the writer's own hub can keep the proof from its camp.
Closing that needs a shelter's attestation for every write, at about 18 bytes a write for each of three shelters on every pass, which is more than the summaries take. Positions that an earlier release stored stay believed.

**Attempts that failed.** The first fix only refused a position at which the writer's own log had another write. Most members of a camp keep no log.
A second had the writer believe nothing until its hub's log agreed. It forgot the position whenever it changed hubs, and a full hub could never check it, so in `small-drone-keeps-a-stale-subject.story` three writes were never marked.
We did not put each stream's hash into receipts: a writer could link its write to that only through the hash of every later entry, which a small hub no longer has.
A third attempt demanded a shelter's word for any position that a phone or a vehicle had given another device's write, and asked for it by notice at once. The test below then passed, as did 150 hostile worlds, and marks came no later in `brook`.
But a writer that returns after its hub has stopped asking needs a further round trip, so `receipts-forgotten.story` failed with a write unmarked. Receipts in `brook`, where one camp in five has no laptop, took 0.72 MB in place of 0.20,
and a flooded update 45.7 bytes in place of 35.3. A hub also asks about only 1,024 positions in a round trip, which a busy camp outruns, and a stolen laptop was not covered. We left it out.
A shelter's word would have to be one hash for a whole span, given unasked, and kept as long as its receipts.

**Cost.** The protocol has two more messages and two more kinds of notice, and a write's row of progress about 10 more bytes. For each batch of up to 16 members' writes, each keeper makes one more signature,
and the hub and each writer check one more. The first mark waits for one more round trip within the camp. In a camp with keepers, nothing more crosses a pass:
in one simulated run of `brook`, with 6,000 writes, contacts carried 408 more bytes in all. That run took 18.9 seconds of CPU in place of 17.1, on a busy machine.

**Test.** In `crates/replica/src/sync/placed/tests.rs`: `a_false_place_that_the_log_never_has_marks_nothing`, which was the expected failure, `a_false_place_in_the_hubs_own_stream_marks_nothing`,
and `a_shelter_attests_by_notice_to_a_true_place_and_to_no_other`. `known_bug_receipts_that_outrun_the_proof_of_a_fork_mark_nothing` in `crates/replica/src/log/forks/tests.rs` is expected to fail.
