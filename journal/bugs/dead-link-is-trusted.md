# A phone trusted a dead link for five minutes

Status: fixed

**How it showed.** After its address changed, or its radio faded for 15 seconds, a phone still showed its laptop as in range. A
neighbour's write got no third copy, and was lost with two devices. It was found by an independent test of the network.

**Cause.** The end that dialled probed an idle link only after 5 minutes, on the reasoning that it could hear the other's beacon.
A beacon says nothing of the link.

**Fix.** Both ends probe after 45 seconds, and give up after 51.

**Cost.** One more probe and its answer on each idle link, every 45 seconds.

**Test.** `the_end_that_dialled_gives_up_on_a_dead_link_within_a_minute` in `crates/node/src/field/link.rs`.
