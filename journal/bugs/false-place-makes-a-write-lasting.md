# A modified program can make a write lasting with a false place

Status: open, tried

**How it showed.** In an independent check of the promises, an enrolled truck with a patched program told a lone phone that its report had the first place of another stream. The phone called the report lasting,
though no shelter had it. A phone did the same to its laptop.

**Cause.** Receipts speak of places, and do not name the writes in them. A writer took any peer's `Placed` message at its word, and then took the receipts for that place as its own.

**Fix.** The message is now refused on a link within a camp, and wherever the device's own log has another write at that place (`exchange/placed.rs`).
So is a place in its own stream that it has yet to give out. The writer looks again before each mark, since its log may have gained the place meanwhile. If another write is there, it takes no mark and hands its write in again.
A liar can still name a place that the writer's log does not have when the receipts come. Most members of a camp keep no log.

We also built a stricter rule, in which the writer believes nothing until its hub's log agrees. A claim was then lost whenever the writer changed hubs, so an honest write got a second place, and in
`small-drone-keeps-a-stale-subject.story` three writes were never marked. We took that out. It could not have closed the bug anyway, since a full hub has no room for the summaries that it would check.
That takes receipts which name the contents of a stream, and would change every stored notice.

**Cost.** A writer that keeps a log opens a slice to check receipts for a place in another device's stream.

**Test.** `a_false_place_that_the_log_has_marks_nothing` and `a_false_place_that_the_log_gains_later_marks_nothing` fail without the two checks. `known_bug_a_false_place_that_the_log_never_has_marks_nothing` is expected to fail.
`a_place_that_the_writer_has_yet_to_give_out_itself_is_refused` covers the writer's own stream. All are in `crates/replica/src/exchange/placed.rs`.
