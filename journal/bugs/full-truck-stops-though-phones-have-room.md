# With one or two shelters, a full truck stops carrying though phones have room

Status: open, partly fixed

**How it showed.** An independent test of [the one rule for drops](../one-rule-for-drops.md) filled trucks of 1 and 8 MB, and switched them off between stops. In seven small fleets, later texts never arrived, and in some
neither did the summaries. In another, a full phone's writes never arrived. Release 0.2.0 delivered them all, by dropping copies that were not custodied, so this is a regression.

**Cause.** From reading the code and the truck's rows: the truck's pinned copies never get three other holders, so their room never comes back. One bundle may take all of that room, a phone with room is not
always made the third holder, and a carried write is never offered to a phone. The truck also forgot its bundles' holders at each restart.

**Fix.** The truck now stores its bundles' holders, keeps a quarter of the room for segments, and gives a delivered write to any device that lacks it. We repeated five of the failing fleets, and four now deliver.
The fifth has two shelters, and its only phone is switched off. No third holder is within reach there, so the truck refuses more, as the rule requires.

No rule can do better there. The two shelters and the truck are the only disks, so each delivered text has just two other holders, and the truck may never drop it. It can therefore deliver no more than its disk holds,
and that story's texts come to about that much. The promise of convergence asks that every group be connected, and is kept: in the simulator, everything arrives once the phone comes to either camp, is put on the route, or is declared lost.
With the phone at the far camp that took between 15 and 23 days, because each load waited twice for 8 hours before a phone pledged it. With 1% more or less disk it took longer still.
A phone now takes and pledges at once a bundle that has reached every site with no vehicle's receipt, and counts the time that others have waited for any other.

**Cost.** Pinned copies can take a quarter more of the room that is kept for the crew's writes. A phone may place a carried write again, and may take a third copy that a vehicle would have made later.

**Test.** `a_bundle_that_takes_all_the_room_does_not_keep_out_a_segment`, `a_carrier_remembers_across_restarts_who_has_pledged_a_bundle` and `a_phone_with_room_becomes_the_third_holder_of_a_delivered_write`.
`crates/lab/tests/stories/open/full-truck-stops-among-two-shelters-and-an-absent-phone.story` is expected to fail, and `full-truck-goes-on-once-a-third-holder-comes` passes.
