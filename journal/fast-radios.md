# Passes on fast radios

## The problem and the limit

At `d0c3401` a pass was 92% useful at 2 Mbps, and 42% at 20 Mbps. TCP and IP headers take 3.5% of the air, acknowledgements
1.7%, and the greeting half a second. So a fast pass can be about 93% useful in 30 seconds, and 90% in 10.
The aims were 90% at 20 Mbps with a 100 ms round trip, and 80% at 100 Mbps with 10 ms. **Both are missed.**

## Results

These are release builds on an otherwise idle 32-core AMD EPYC, with `floodline-lab pass --devices 20 --existing 2000`.
The workload is not the same in both columns: the truck's news now has 2,000 writers, and at `d0c3401` it had one.
"After" includes the wider offer window, and its sightings had names that matched open reports.

| useful share, three runs | `d0c3401` | after |
| --- | --- | --- |
| 2 Mbps, 30 s | 92.4, 92.4, 92.4% | **86.0, 83.7, 86.0%** |
| 20 Mbps, 10 s | 42.2, 43.2, 42.2% | 75.7, 75.1, 75.4% |
| 20 Mbps, 30 s | not run | 78.5, 82.2, 81.8% |
| 100 Mbps, 10 ms, 10 s | not run | 55.5, 51.8, 57.8% |

At 2 Mbps the air was full, so the loss there is other traffic. On one backlog, on a very busy machine, the program from just
before these changes gave 90.1 and 89.1%, and the one after them 89.0, 88.0 and 88.2%. In both, notices took about 3% of the pass.
We suspect the fetch requests of standing searches, and have not confirmed it.

## What each change gained

| change | cause | gain by itself |
| --- | --- | --- |
| The kernel sizes the send buffer, and a link queues 60 ms at its own rate (`field/lookahead.rs`) | A fixed buffer allowed 10 Mbps over 100 ms, and one 16 KB chunk for each turn ran dry during a sync | While bodies crossed at 20 Mbps, the air went from 48% busy to about 80%, on a busy machine |
| A log keeps the ids and digests of recent segments (`log/outlines.rs`) | A writer decoded its whole log again for each receipt | A shelter that gives 20,000 writes to a second went from 11 to 24 s of CPU to 3.7 (development build) |
| A write with two holders is read only if its stage could rise | Each was read again at every receipt | Too small to tell from the noise: 3.7 s to 3.5 |
| Offers reach two seconds ahead at the link's rate, and bundles do not wait for pushed bodies on a fast link | Half a megabyte is 40 ms at 100 Mbps. Pushes cross 64 KB in each round trip, and once kept a 20 Mbps pass 77% idle | Not measured alone |

The lab's radio also changed. It now books up to 5 ms at a time, since a fast frame is shorter than a thread takes to wake.

## What is left

- **The air idles while summaries are decoded**, for about 1.5 s at 20 Mbps and 4 s at 100 Mbps, which is 55 µs a summary.
  Writers' signatures and the three codings of each segment are each about two fifths of that. Bodies are offered only after it.
  Sending a new segment's bundles unasked, into a spool on disk, would fill the gap. That was not built.
- **About 7% of the air idles after that**, in a dip every two seconds. We blamed the desk's work on the sockets' thread, but the dips
  stayed when that got more threads. The cause is not known.
- **Taking in a backlog costs far more CPU than at `d0c3401`.** For 20,000 records, writer to truck took 2.0 to 3.1 s against 0.8 to 0.9,
  truck to shelter 4.5 to 5.8 s against 1.0 to 1.1, and writer to shelter 6.3 to 8.1 s against 1.0 to 1.2. At a shelter, matching
  sightings for pushes is about half, and the adaptive coder about a fifth. At a truck the coder is most of it.

## Two older puzzles

**Bookkeeping at a first meeting** includes the writes' own signatures and dependencies (`log/write_proofs.rs`), which go to the first
vehicle, up to 4 MiB. A shelter with 100,000 writes sent 4.25 MB of bookkeeping, which is that bound. This very probably explains the 2.6 MB
that was once seen on `gorge`, but that trial was not run again.

**A shelter that gave a truck only 62 MB of 210** was not reproduced. With 98 MB, `d0c3401` gave all of it in 12 seconds.
