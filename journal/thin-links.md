# Thin links

## The problem

A slow link that stayed up was treated as a vehicle's pass that never ended. Its hubs sealed every minute, published
receipts after each seal, and flooded both. The tiny slices then went onto every vehicle. On real processes, asking for a
listed peer once a second took about 1,200 bit/s by itself.

## The design

**The host opens the link, and declares its rate.** It has a bond of its own, `Bond::Thin`. The alternative was a flag on
an ordinary link between hubs, but such a link needs beacons, and takes part in elections, custody and delivery scores.
Each of those would have needed an exception.

**Slices are passed on at once, but enter the log in a batch.** The first plan was only to seal less often. Reading
`next_slice` showed that this cannot work: a slice also ends wherever the hub's log has gained another camp's slice. With
40 shelters, each would cut its slice 39 times in an interval, and each fragment would cut the others again. So a shelter
keeps what arrives in memory, forwards it, and adds it to its log when it next seals. This doubles the worst wait, and
rules out deltas on the link. Recording only a write's true dependencies would avoid both, and was not tried, because
it changes what every place in a stream means.

**The replica paces the link.** A host's buffer of 16 KB takes two minutes to drain at 1,200 bit/s, and a summary would wait
behind it at every hop. A daily budget is only a lower rate, so it needs no clock and no stored counter.

**Answers flood, as on any other link.** At first they only followed their ask back, which [failed in a ring](bugs/thin-ring-loses-an-answer.md).

## Simulated results

These are for `creek`, seed 1, with four shelters in five camps. Hours are at p95.

| uplinks | on vehicles' passes | on the uplinks | find, all pairs | find, joined or same camp | open |
| --- | --- | --- | --- | --- | --- |
| None | 17.45 MB | | 31.5 | 0.0 | 36.6 |
| 4 shelters at 1,200 bit/s, as ordinary links | 19.97 MB | 54.92 MB | 12.2 | 0.03 | 12.4 |
| 4 shelters at 1,200 bit/s | 17.59 MB | 1.43 MB | 12.8 | 1.6 | 12.8 |
| 4 shelters at 300 bit/s | 17.60 MB | 1.50 MB | 12.8 | 1.6 | 12.8 |
| 2 shelters at 1,200 bit/s | 18.15 MB | 0.37 MB | 30.1 | 1.5 | 35.6 |

At this light load an ordinary link is quicker, for 38 times the bytes. The simulator does not charge it for discovery.

## A whole valley

[The manual](../docs/radio-links.md#measurements) has the current figures. No constant had to change for them. We had expected a chain of 1,200 bit/s to fill at 300,000 updates a day, since it carries no deltas.
A trace with 150 handhelds showed about 12 bytes an update, signatures included. In the first ten hours, a segment crossed the chain in 9 to 17 minutes at p95, so nearly all of the wait is the two intervals of 67 minutes.
At 300 bit/s the crossing grew from 21 minutes to over 4 hours by the afternoon. That run was stopped there, so it has no score.

The simulator spent 30% of such a run in testing which radios could hear each other, because the uplinks made the valley one island. It now tests only within a camp and its contacts.

On real processes at 300 bit/s, an earlier build's first sighting took 86 seconds over TCP, and 45 over a serial line. At `ba4e87d` it took 351 seconds over TCP. Each is one run, and the cause was not traced.

## The serial line

Stop-and-wait was chosen over a sliding window because most radio modems are half duplex. These are the shares of
300 bit/s that the stream got in `bytes_cross_in_order_whatever_the_line_loses`, for the worst of 20 seeds.

| each version adds | clean | 5% of frames lost | 0.5% of bytes hit | 5% of bytes hit |
| --- | --- | --- | --- | --- |
| Frames that shrink after a loss, and waits that double | 0.70 | not run | not run | not run |
| Waiting longer while the peer has the line | 0.86 | 0.68 | 0.40 | The session timed out |
| Backing off by the length of the silence | 0.86 | 0.68 | 0.40 | 0.016 |
| Not taking noise for a long round trip | 0.86 | 0.68 | 0.37 | 0.072 |

The first trial over TCP carried nothing, because both shelters broadcast their beacons on the radio's network interface.
The end that is dialled cannot know beforehand which interface that is, so it [learns that from the link](bugs/thin-radio-is-guessed-from-the-order-of-events.md).

## A headquarters that holds everything

A body stops spreading once three shelters have it, so a headquarters had to ask for most records one at a time. With `hold_everything`, a shelter tells each peer to offer every bundle that it lacks, at the lowest urgency.
We did not have it send an ask for each missing body: asks flood a district, and their answers would take the room in passes that waiting families need. So it gets only what its own peers hold. Its cost has not been measured.
