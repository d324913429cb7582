# A listed peer was dialled only if a hub heard its beacon

Status: fixed

**How it showed.** An independent test of links found three ways in which a listed link stayed down. The laptop that lists it is behind NAT and is not its camp's hub; neither end is a hub after an outage; or the peer is listed by its second address.

**Cause.** A member only repeated its hub's beacon, and waited to be dialled. Two members had no beacons to exchange until an announcement, a day later. And a peer answered from whichever address its system picked, so NAT dropped the answer.

**Fix.** A member dials a listed peer for its hub, and the hub tells that peer to acknowledge what comes through the repeater. A member with no beacon sends its membership to its listed peers, which makes a member of an unlinked hub announce that hub. A device that gets no answer says which address it is asking, and is answered from that one.

**Cost and limits.** One or two more small datagrams a second for each listed peer, while the link is down. Between two members it can take 3 minutes to come up. UDP must still get through.

**Test.** `a_member_that_cannot_be_dialled_links_its_hub_to_the_peer_that_it_lists` and `a_peer_is_reached_by_an_address_that_it_would_not_answer_from` in `crates/cli/tests/cli/links.rs`.
