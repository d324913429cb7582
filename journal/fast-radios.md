# Passes on fast radios

## The problem and the limit

At `d0c3401` a pass was 92% useful at 2 Mbps, and 42% at 20 Mbps. TCP and IP headers take 3.5% of the air, acknowledgements
1.7%, and the greeting half a second. So a fast pass can be about 93% useful in 30 seconds, and 90% in 10.
The aims were 90% at 20 Mbps with a 100 ms round trip, and 80% at 100 Mbps with 10 ms. A first round of changes missed both, and a second met them.

## The first round

These are release builds on an otherwise idle 32-core AMD EPYC, with `floodline-lab pass --devices 20 --existing 2000`.
The workload is not the same in both columns: the truck's news now has 2,000 writers, and at `d0c3401` it had one.
"After" includes the wider offer window, and its sightings had names that matched open reports.

| useful share, three runs | `d0c3401` | after |
| --- | --- | --- |
| 2 Mbps, 30 s | 92.4, 92.4, 92.4% | **86.0, 83.7, 86.0%** |
| 20 Mbps, 10 s | 42.2, 43.2, 42.2% | 75.7, 75.1, 75.4% |
| 20 Mbps, 30 s | not run | 78.5, 82.2, 81.8% |
| 100 Mbps, 10 ms, 10 s | not run | 55.5, 51.8, 57.8% |

### What each change gained

| change | cause | gain by itself |
| --- | --- | --- |
| The kernel sizes the send buffer, and a link queues 60 ms at its own rate (`field/lookahead.rs`) | A fixed buffer allowed 10 Mbps over 100 ms, and one 16 KB chunk for each turn ran dry during a sync | While bodies crossed at 20 Mbps, the air went from 48% busy to about 80%, on a busy machine |
| A log keeps the ids and digests of recent segments (`log/outlines.rs`) | A writer decoded its whole log again for each receipt | A shelter that gives 20,000 writes to a second went from 11 to 24 s of CPU to 3.7 (development build) |
| A write with two holders is read only if its stage could rise | Each was read again at every receipt | Too small to tell from the noise: 3.7 s to 3.5 |
| Offers reach two seconds ahead at the link's rate, and bundles do not wait for pushed bodies on a fast link | Half a megabyte is 40 ms at 100 Mbps. Pushes cross 64 KB in each round trip, and once kept a 20 Mbps pass 77% idle | Not measured alone |

The lab's radio also changed. It now books up to 5 ms at a time, since a fast frame is shorter than a thread takes to wake.

## The second round

The air still idled while summaries were verified, for about 1.5 s at 20 Mbps and 4 s at 100 Mbps, which is 55 µs a summary.
Writers' signatures and the three codings of each segment were each about two fifths of that. Two things waited for it:

- **The sockets.** While a worker had a segment, the node took no report from any socket. That included "I have room", so it stopped
  sending as well as reading. On a busy machine, this alone left a 2 Mbps radio 52%, 56% and 9% busy in its first three seconds.
  We had wrongly guessed that standing searches' fetch requests were the whole loss at that rate.
- **The bodies.** They were offered only when both sides had verified everything.

We considered verifying segments in parallel. By our estimate that leaves about a second at 100 Mbps, since each stream's deltas
decode in order and one thread indexes them, and it needs cores that a vehicle may lack. It was not built.
A pass is short of air, and CPU time can be spent after the vehicle has left, so we let the bytes run ahead of the verifying instead.

| change | what it does |
| --- | --- |
| Reading ahead (`field/unread.rs`) | Any device but a handheld keeps up to 64 MB that it has not had time for. Links take turns, so a phone does not wait behind a truck |
| Unasked bundles (`sync/unasked.rs`) | Until the first offers have been answered, the bundles of the segments just sent follow with no offer. This needs a link of over 3 Mbps, to a truck or shelter that is not full, whose own summaries have all arrived or are piling up unread |
| Offers reach four seconds ahead, not two | The next offer went when half a second was left, which a round trip through both queues can outlast. The dips every two seconds went with this change |
| Two codings of a segment, not three | Restoring a delta already gives the updates, and the encoder checks that its bytes decode to them |
| Larger batches of pushed text | Up to 512 KB, by the link's rate. `pass` pushes nothing, so the gain is not measured |

The first four were measured only together. Both programs had the same workload and radio here, since the newer `pass` was
copied into the lab of `d0c3401`. They are release builds, run in turn on a 32-core machine that had only these trials.

| useful share, three runs | `d0c3401` | `65c5f67` |
| --- | --- | --- |
| 2 Mbps, 30 s | 92.2, 92.2, 92.2% | 91.8, 91.8, 93.0% |
| 20 Mbps, 30 s | 46.2, 47.9, 45.2% | 90.9, 90.8, 90.9% |
| 100 Mbps, 10 ms, 10 s | 35.8, 51.4, 48.5% | 92.2, 92.9, 92.5% |

The first run of each had only 8 of the cores, and that of `d0c3401` ran beside a simulation on the others.
[The final runs](old-against-new.md) repeat this. At 20 Mbps, 3.7% of the air still idles, two thirds of it in the first second.

The cost is that unasked bundles do not wait for more urgent ones from the other side, and are wasted if the peer has no room or
has had them from another carrier. What has been read ahead is lost in a power cut, but no receipt has been given for it.

## What is left

**Taking in a backlog costs more CPU than at `d0c3401`.** For 20,000 records, dropping the third coding took writer to truck from
between 2.0 and 3.1 s to 1.6, in one run. The other two codings are needed: one reads the delta, and one makes the stored bytes, which
must decode alone. Half of their time is spelling new words, by a model that is part of the stored format.
At a shelter, matching sightings for pushes was about two fifths of the work. When a writer gives to a shelter, much of the
writer's CPU goes to its desk's standing searches, and not to the transfer.

## Two older puzzles

**Bookkeeping at a first meeting** includes the writes' own signatures and dependencies (`log/write_proofs.rs`), which go to the first
vehicle, up to 4 MiB. A shelter with 100,000 writes sent 4.25 MB of bookkeeping, which is that bound. This very probably explains the 2.6 MB
that was once seen on `gorge`, but that trial was not run again.

**A shelter that gave a truck only 62 MB of 210** was not reproduced. With 98 MB, `d0c3401` gave all of it in 12 seconds.
