# News stopped at a full phone where two routes meet

Status: open, partly fixed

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

A segment that the hub refuses or passes over also goes straight into transit, if another peer needs it next.

**Wrong guesses.** We expected receipts alone to mend `truck-takes-the-same-bundles-again`. They freed the hub of bundles, but a trace showed each later pass going wholly on the hub's own backlog, so that it never asked to relay.
We also took the bug for one of districts, until the first story failed with its districts removed. The last row comes from reading the code, and no run has shown it. The other fixes were not each tried alone.

**Cost.** A busy hub passes over segments sooner, and so has holes sooner. Full devices in a fleet of one district now ask to relay, and we have not measured what that adds to a pass.

**What is left.** A hub whose own backlog outlasts every pass relays little until it has caught up. `open/truck-takes-the-same-bundles-again` sends about 6 MB of summaries through 22 passes of 750 KB.
It failed while editions sent as much again, and [asking first](../attempts/relay-before-own-news.md) did not mend it. It passed once [cores](../cores.md) had replaced editions, though nothing had mended its cause, and is expected to fail again since [cores go first](../cores-first.md) and [deltas are coded against their link](../priming-the-coder.md). Which of those two undid it has not been traced.
With editions, the hub in that story also handed the same 380 writes to the border truck at every pass, since its log had holes. That wasted about 630 KB a pass, and has not been measured since.
