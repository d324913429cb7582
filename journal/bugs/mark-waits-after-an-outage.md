# A mark that was made during an outage waited for the next routine seal

Status: fixed

**How it showed.** An independent tester, a model, marked somebody while a hub's link to the headquarters was down. Ninety seconds after it was back, another camp's kiosk still gave her place.

**Cause.** A mark hurried the seal only if a link was open when it was appended. A new link put the seal off without looking at the loose entries.

**Fix.** `Batch::next_seal`, which everything that paces a seal asks, answers "now" while a loose entry bears on a mark. A start works that out from the log.

**Cost.** One early seal for each outage in which a mark was made. A start reads the loose entries, which are at most 3 MB.

**Test.** `a_mark_that_was_made_during_an_outage_leaves_with_the_next_link` in `crates/replica/src/headquarters/tests.rs`.
