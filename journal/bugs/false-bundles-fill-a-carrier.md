# False bundles fill a carrier's room for transit

Status: open

**How it showed.** It was found by reading the rule for eviction. A modified program gives a small carrier made-up bundles. No shelter accepts them, so they never gain custody, and the carrier keeps them and refuses honest ones.
Nothing is lost, since those stay where they are, but they need another carrier.

**Cause.** A bundle can be checked only against its summaries. A carrier mostly takes a bundle in transit because its log does not retain them.

**Fix.** None has been built. Refusing what it cannot check would stop a small carrier from carrying any text. Dropping a bundle after some sends, or on one peer's refusal, would let cut contacts or a thief evict a true one that is not custodied.
A fix needs each bundle to come with a signature that a carrier can check without the summaries, and a share of the room for each signer.

**Test.** `known_bug_bundles_that_no_peer_ever_accepts_make_way_for_others` in `crates/replica/src/sync/transit/eviction_tests.rs` is expected to fail.
