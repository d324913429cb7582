# Finding each other, and noticing silence

**The problem.** A vehicle must be syncing within 2 seconds of coming in range, a dead link must be dropped promptly, and
all of this may take 1% of a camp's 2 Mbit/s, with 200 devices and no configuration.

**Our own datagram, and not mDNS.** mDNS would publish service and host names to strangers, and backs its announcements off to
minutes, so a vehicle that is never told that it has come in range would be heard late. We did not build it. Instead only hubs and vehicles
announce, every 400 ms (a vehicle that hears nobody, every 100), by IPv4 broadcast and by IPv6 link-local multicast, which needs no DHCP server. Interfaces are listed afresh for each announcement,
so there is no need to be told of changes. A fixed peer is sent the same datagram once a second and answers with its own, so the
replica sees one kind of neighbour, as it does in the lab. Members have since come to announce too, but only while they are [repeaters](repeaters.md).

**Silence.** What we tried, by `floodline-lab field --crowd 200`, which counts every Ethernet frame of the idle camp for a minute:

| | idle camp | a vanished truck is dropped at both ends |
| --- | --- | --- |
| Probe every link each 30 s, and at once when the far end's beacon stops | not measured | 7 s, but 36 s after 2 of 5 visits |
| Also answer a new beacon at once | 1.08% | 5 to 7.5 s |
| Also probe each 45 s from the accepting end and each 300 s from the other, and give unacknowledged bytes 10 s | **0.56%** | 6.7 to 7.4 s |

We had reckoned on 0.35% for the probes, assuming that one end's probe resets the other's timer. The measurement was three times that.

The 36 seconds came from visits so short that the truck had dialled, synced and gone between two of its own broadcasts.
The hub had never heard its beacon, and so could not miss it. Lost broadcasts would do the same on a real radio.

In that last run the truck was linked 0.10 to 0.35 s after its interface was moved. These are virtual Ethernet links: joining a real
Wi-Fi network takes its own time, and Wi-Fi sends broadcasts at a low rate, so they take more of the air than their bytes suggest.

**Small queues.** The replica picks the most urgent bytes at the moment that it is asked, so it is asked for 16 KB at a time, and only
when the socket has nearly run dry (`TCP_NOTSENT_LOWAT`).
