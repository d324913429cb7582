# A stale key's map undid later changes of district

Status: fixed

**How it showed.** It was a documented limit. One copy of the fleet's key moved a camp to another district. An older copy then enrolled a laptop in a new camp, which issues a map, and the first camp moved back.
A copy from before the division could make the fleet one district again, just by giving a camp a position.

**Cause.** The latest map replaced the last one whole. A map did not say which of its facts were changes, so a device could not tell a stale map from a deliberate move back.

**Fix.** A map that builds on another is signed together with its *lineage*: the version at which each camp's district, position, vehicle and publisher last changed (`crates/fleet/src/lineage.rs`).
A device keeps and passes on any earlier map that has a later change than the newest one, and goes by the latest version of each fact. `fleet catch-up` merges in the same way, so a key keeps its own changes too.

**Rejected.** Refusing a map that does not descend from the present one loses the stale copy's changes instead, and leaves its new camp in no district. Numbering maps by generation does the same.

**Cost and limits.** A first map has the same bytes as before. A later one has a few more for each fact that has ever changed, and nothing is added to updates.
If two copies each add a district, one of the two gets a new number when the maps meet. A camp that is added by a copy from before the division has no district until `fleet divide` gives it one.
A map that an earlier release issued has no lineage, so all of it counts as changed at its version.

**Test.** `a_stale_copys_map_undoes_no_change_in_whichever_order_the_maps_come` in `crates/replica/src/gossip/map_tests.rs`, and those in `lineage.rs`.
