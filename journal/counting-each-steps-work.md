# Counting each step's work

## The problem

One returning phone stopped its laptop for 41 s, and an import stalled writes for 3 s, while every simulated run passed. A simulated step takes no time, and simulated
devices share decoded segments, so a device that decoded its whole log for each message looked like any other. Tests may not use a stopwatch, since they run on busy machines.

## The design

Costly code calls `meter::count`, which adds to counters in its thread. The counts are made at the source: in the three disks, the coder of summaries, the compressor, the check of
signatures and the walks of the log's items. A *step* is one call of the replica by its host. It is named after the timer, message or request that made up half of its cost.

A shared check remembers what it counted, and charges that again to each device that it spares. A segment that another device has decoded is charged as if it were decoded again.
Work that a real shelter or vehicle gives to a thread is left out, and a handheld's is not, since it has no threads.

The clause `Bounded` fails a step that costs over 500 ms. A phone that is five times slower then still answers within a request's patience of 3 s.

| work | price | from |
| --- | --- | --- |
| A summary coded, and a byte of its text | 3 µs, 0.2 µs | An ordinary summary took 5.5 µs in [a profile](charging-for-computing.md), and 120,000 with 1,080 bytes each took 41 s on a busy machine |
| A row read, scanned and written, and its bytes | 3, 0.5 and 10 µs, 3 ns | Estimates |
| A signature, a byte compressed, an item walked | 40 µs, 20 ns, 50 ns | Estimates |
| A search | 5 ms | The API's search takes 5.2 ms |

The prices only need to be right to a small factor, since the faults are of a hundred times.

| option | why not |
| --- | --- |
| Time each step | No run would replay, and the shared work would stay hidden |
| Turn sharing off for the check | It exists because a full-size run is too slow without it |
| Pass a counter to each part, as the old `Meter` did | It reached only the log. Decodings in vouching, deltas and proofs were missed, and every new call site would have to remember it |
| Let the counts cut a poll short | A shared check's charge can depend on which thread came first, so a seed would not replay. Only an inbox is cut by counts, and the simulator reads an inbox to its end anyway |

## What it found

| where | the step | what was done |
| --- | --- | --- |
| The stories `writer-forgotten` and `receipts-forgotten` | A seal, 910 ms | [Sealing in steps](long-jobs-in-steps.md) |
| `fork` | A review of parked subscriptions, 511 ms | [Reading the log in steps](long-jobs-in-steps.md) |
| The story `large-full-hub-hardly-relays` | A truck's `transmit`, 571 ms | Annexes are small, and each costs a segment's decoding. The link pauses for 1 ms after 32 KB of segments |
| `fork`, and the story `sighting-overtakes-a-flood` | The last piece of a pass, 911 and 853 ms | **The meter was wrong.** A simulated receiver skips deltas while the sender shares their outcomes, and learns them all if the link is cut. A real one has learnt each as it came |
| Stories with thousands of writes at one instant | One poll, up to 736 ms | **The simulator was wrong.** A node takes requests in turns, and now the simulator does too |

## Wrong guesses

- The first test of growth compared 300 writes with 3,000, and failed at 14.6 times the cost. Nothing was quadratic: an index stores nothing until it has gathered 512 updates, so the small job had not paid for its rows. The test now starts from 600.
- The 911 ms in `fork` was first put down to a report being brought up to date from the log, by reading the code. The time of the step, which was the instant at which its pass ended, gave the real cause.

## What it leaves out

Merging a wide record and ranking names are charged only by their rows and by a flat price. A walk of memory counts only where its code says so. A start, a drive and the desk's own threads are not steps.
