# False bundles fill a carrier's room for transit

Status: fixed, up to [a limit of the model](../../docs/threat-model.md#limits-of-the-model)

**How it showed.** It was found by reading the rule for eviction. A modified program gives a small carrier made-up bundles. No shelter accepts them, so they never gain custody, and the carrier keeps them and refuses honest ones.
Nothing is lost, since those stay where they are, but they need another carrier.

**Cause.** A bundle can be checked only against its summaries. A carrier mostly takes a bundle in transit because its log does not retain them.

**Fix.** It is in `crates/replica/src/sync/false_bundles.rs`. A carrier checks a bundle against the summaries if its log has them, and otherwise checks that it opens. A device that finds a carried bundle false no longer ends the contact.
It sends the carrier the signed segments instead. The carrier checks the bundle against those, and drops it if it is false. No refusal without that proof evicts anything.

**What is left.** A bundle for positions whose segment no shelter ever takes is never disproved, and keeps its room. Verifying every bundle when it comes would not end that. A thief can sign real writes at the second position of a stream, and never give out the first.
Its bundles pass every check, and no shelter can take them. An honest hub whose first segment is with an absent carrier gives the same bytes, and those may be a report's only other copy. So a carrier that never drops what is not custodied must keep both.
A share of the room for each source does not help either. A small carrier's whole room may be needed for one honest bundle, so it must accept a single bundle of that size, and a thief needs to send no more.
Nor can a revocation free the room, since the stolen device may have handed over its camp's true reports before the theft.

**Cost.** Nothing for each update. A carrier decompresses each bundle in transit once, which was not measured. The protocol has one more message.

**Test.** `a_false_bundle_leaves_its_carrier_at_the_first_shelter_and_ends_no_contact` and `no_refusal_evicts_a_true_bundle` in that file.
`limit_bundles_that_no_peer_ever_accepts_make_way_for_others` in `crates/replica/src/sync/transit/eviction_tests.rs` is expected to fail.
