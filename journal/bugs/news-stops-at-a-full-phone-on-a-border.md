# News stopped at a full phone where two routes meet

Status: fixed

**How it showed.** Two districts met only at a camp with no laptop. Its hub, a phone, filled and refused segments. In one simulated province, three districts lacked about half the sightings two weeks later.

**The rule.** A device on a route that cannot keep up carries in transit what each of its other peers can take next, whatever its size, and whether or not the fleet is divided.

| cause | fix | story |
| --- | --- | --- |
| The hub credited a border carrier with its district's own streams, and so filled the carrier's share with segments that it could never take | A need has the peer's true vector, and says whether it comes from across a border | `relay-fills-with-home-segments` |
| Only vehicles, walkers and disks under 32 MB counted as stalled | Any full device on a route does | `large-full-hub-hardly-relays` |
| Each segment that was passed over restarted the day's wait for the next | `Backlog` times the wait from the first refusal until the hub has caught up | `full-hub-reads-one-edition-a-day` |
| A truck took the same delivered bundles at every short pass, ahead of the receipts that would have freed the hub | It declines them, and sends those receipts instead | `short-passes-free-a-full-hub` |
| In one district, nothing was carried in memory, so a segment of 64 KB never crossed a phone with 52 KB for transit | Any small disk carries segments in memory, and lends idle room to one of the largest size | `segment-outgrows-the-only-hub-between-routes` |
| A request names four needs, and four that no source could serve could shut out the rest | Equal needs are merged, and the others draw lots | The unit test `needs_that_no_source_can_serve_do_not_shut_out_the_rest` |
| A hub asked for other peers' segments only after its own news, which filled every pass | After a pass that was too short, it first asks for what its log has had and let go of, in three passes of four | `truck-takes-the-same-bundles-again` |

A segment that the hub refuses or passes over also goes straight into transit, if another peer needs it next.

**Wrong guesses.** We expected receipts alone to mend `truck-takes-the-same-bundles-again`. They freed the hub of bundles, but a trace showed each later pass going wholly on the hub's own backlog, so that it never asked to relay.
We also took the bug for one of districts, until the first story failed with its districts removed. The last row comes from reading the code, and no run has shown it. The other fixes were not each tried alone.

**Cost.** A busy hub passes over segments sooner, and so has holes sooner. Full devices in a fleet of one district now ask to relay, and we have not measured what that adds to a pass.

**The last cause.** `truck-takes-the-same-bundles-again` sends 6.3 MB of summaries one way and up to 4.6 MB of texts the other, through 22 passes of 750 KB. It passed for a while once [cores](../cores.md) had replaced editions, by luck, and then failed again.
A trace showed that the hub's log held only about its last 55 of the 481 positions. The border truck missed a few, and could then take nothing. It stayed at position 60 from hour 41 to hour 120, while the hub read all the rest and let it go.
Everything then had to cross a second time, which the passes had no room for. Now the hub fills the gap first, and later segments cross once for both. The truck has all 481 positions at hour 205 of the story's 254.

[An earlier try](../attempts/relay-before-own-news.md) asked first only after a day without room, and for new segments too. We take the fourth pass for the hub's own news so that a wiped shelter behind it cannot leave its camp stale for weeks, and no run has tested that share.

It has a cost. The hub had its own news at hour 193, where it was 120. The camp's full phones accepted 2,637 of their 3,040 writes, where it was 2,832. Each figure is from one run, in which the hubs also changed at other times.

**Waste that remains.** A truck that has only a bundle's core asks for the segment with the bundle. If the hub has let go of that segment, the truck gets the bundle alone, and does so again at the next pass though it has the bundle in transit. That took 130 KB of one pass.
