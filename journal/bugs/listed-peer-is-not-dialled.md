# A listed peer is dialled only if a hub hears its beacon

Status: open

**How it showed.** An independent test of links found three ways in which a listed link stays down. The laptop that lists it is behind NAT and is not its camp's
hub; neither end is a hub after an outage; or the peer is listed by its second address.

**Cause.** From reading the code: the listing device only asks for a beacon by UDP, and `far_dials` in `crates/replica/src/camp/election.rs` does nothing on a
member. The beacon is sent from whichever address the system picks, so NAT can drop it.

**Fix.** None has been tried.

**Test.** The repository has no test for this.
