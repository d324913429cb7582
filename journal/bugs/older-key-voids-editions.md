# A map from an older copy of the key made editions invalid

Status: fixed

**How it showed.** An independent test of maps made a shelter a publisher, fell back on an older copy of the key, and enrolled a truck. No device could then take that shelter's edition, or any later write that depended on it.

**Cause.** The new map had the highest version, and had never heard of that publisher. Editions were checked against the latest map alone.

**Fix.** A device that replaces a map with one that leaves out a publisher keeps the old map as a notice of its own, which spreads like any other. An edition is valid under any of those maps. Each has the signature of the fleet's key.
Having `fleet catch-up` read the map from the store would not have been enough, since nothing makes a coordinator run that command.

**Cost.** One more map on each device for each such mistake. The stale map's districts and ranks still take effect, until `fleet divide` is run again.

**Test.** `an_edition_stays_valid_under_a_map_that_has_never_heard_of_its_publisher` in `crates/replica/src/gossip/map_tests.rs`.
