# A thin link's radio carried beacons, and even an ordinary link

Status: fixed

**How it showed.** A radio that was plugged in late carried 1.9 MB in 90 seconds, against 1 MB a day. With a peer that was listed by name, beacons took 221 of 300 bit/s.
A peer beyond a router, or with only IPv6, was already known to have that effect. The first two were found by an independent test of the links.

**Cause.** A radio was noted only at the start or at a dial, and only by its IPv4 subnet. One early beacon from the peer counted for ever as another device.

**Fix.** The route is looked up for each broadcast. The two ends exchange the names in their announcements, and what was heard under the peer's name stops counting.
The way to a router still gets rare beacons, or two laptops that reach their peers by the camp's own router would never meet.

**Cost.** 16 bytes for each TCP connection.

**Test.** `a_radio_is_thin_though_it_is_plugged_in_after_the_start`, `what_a_peer_broadcast_before_it_dialled_stops_counting`, `a_radio_is_thin_though_the_peer_is_beyond_a_router` and `a_radio_is_thin_though_it_has_only_ipv6` in `crates/node/src/field/thin/networks/tests.rs`.
