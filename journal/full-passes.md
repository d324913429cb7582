# What belongs on a full pass

## The problem

On `fork`, seed 2, names were found at 1.266 times the physical limit at p95. The p95 of each find's own lateness was 39.9 hours, against a target of 24.
`floodline-lab late` charged 7.9 of the mean 8.9 lost hours to passes that were full.

Only 77 of the run's 2,886 passes ended before their summaries did. They are the rare passes that join two stretches of one district. A temporary trace of every message gave the use of their 375 KB:

| share of those passes | before | with the ration |
| --- | --- | --- |
| Other districts' editions | 39.9% | 45.5% |
| The district's own segments | 34.2% | 40.2% |
| Segments of vehicles, which repeat posted phones' writes | 1.8% | 1.9% |
| The district's own editions, as headers or whole | 1.3% | 2.0% |
| Pushed bodies and their offers | 6.9% | 1.2% |
| Asks and answers | 5.3% | 2.4% |
| Members' own links to the vehicle | 4.0% | 2.8% |
| Receipts | 2.3% | 0.1% |
| Waiting writes, bundles and rows of pasts | 1.6% | 1.1% |
| All other messages, handshakes and cut frames | 2.7% | 2.8% |

The radio was never idle in them, so no time was lost waiting for a witness or a timer.

## The roofline

A throwaway model replayed the scenarios' contacts with whole segments and editions in causal order, and with no bodies or posted phones. Its base spends 5 KB and 5% of each pass on other traffic.
Its segments are about 12% smaller than the real ones. Each cell is the p95 ratio and the p95 of lateness in hours. Each row changes one thing.

| model | `fork` 1 | `fork` 2 | `fork` 3 | `basin` 1 | `basin` 2 | `basin` 3 |
| --- | --- | --- | --- | --- | --- | --- |
| The base | 1.042, 13 | 1.154, 31 | 1.035, 30 | 1.098, 27 | 1.108, 31 | 1.082, 28 |
| Unlimited bytes, so only the detour to the publisher counts | 1.020, 0 | 1.069, 0 | 1.002, 8 | 1.023, 0 | 1.013, 0 | 1.026, 0 |
| **No other traffic: the roofline at today's sizes** | 1.039, 12 | 1.134, 30 | 1.033, 25 | 1.085, 24 | 1.091, 29 | 1.073, 25 |
| Other traffic takes 30% | 1.119, 27 | 1.277, 42 | 1.211, 45 | 1.191, 39 | 1.267, 48 | 1.230, 44 |
| The publisher is the next shelter after the trunk town | 1.192, 44 | 1.338, 63 | 1.193, 59 | 1.342, 64 | 1.387, 68 | 1.336, 65 |
| Every border shelter publishes | 1.071, 17 | 1.167, 31 | 1.137, 39 | 1.267, 48 | 1.407, 60 | 1.295, 51 |
| Foreign editions go first (built) | 1.043, 13 | 1.142, 31 | 1.035, 30 | 1.087, 25 | 1.099, 31 | 1.076, 27 |
| Segments go first | 1.047, 14 | 1.186, 32 | 1.040, 29 | 1.107, 27 | 1.108, 31 | 1.091, 29 |
| The camp sends first | 1.042, 13 | 1.129, 32 | 1.022, 20 | 1.153, 36 | 1.131, 36 | 1.126, 34 |
| The vehicle sends first | 1.074, 20 | 1.169, 33 | 1.097, 41 | 1.118, 31 | 1.133, 38 | 1.120, 34 |
| Vehicles carry out of order, and first take what the camp has given no other | 1.040, 13 | 1.145, 31 | 1.050, 32 | 1.086, 25 | 1.104, 32 | 1.079, 26 |
| Vehicles carry out of order, the newest edition first | 1.048, 16 | 1.126, 31 | 1.065, 33 | 1.110, 28 | 1.100, 31 | 1.079, 25 |
| A home peer takes an edition in place of its segments | 1.040, 13 | 1.121, 28 | 1.060, 32 | 1.088, 25 | 1.099, 31 | 1.076, 27 |
| Handheld hubs use deltas | 1.040, 12 | 1.145, 29 | 1.022, 20 | 1.075, 24 | 1.081, 28 | 1.072, 26 |
| Writers' signatures take half the bytes | 1.040, 12 | 1.137, 30 | 1.035, 25 | 1.088, 25 | 1.093, 30 | 1.075, 26 |
| Times are in minutes, so editions are 15% smaller | 1.035, 12 | 1.134, 30 | 1.021, 25 | 1.071, 23 | 1.074, 26 | 1.062, 23 |
| Counts stay at home, so editions are 28.5% smaller | 1.029, 9 | 1.096, 24 | 1.012, 24 | 1.053, 20 | 1.053, 22 | 1.049, 19 |

The last two sizes are [measured](edition-coding.md#what-was-not-built). Other traffic and the publisher's place matter far more than any order. We expected vehicles that carry different parts to be
the large gain, and they gain about 0.01, which does not repay logs with holes. Keeping counts at home is the only single change that brings lateness to about 24 hours on every seed, and the promises forbid it.

## What was built

**A ration.** While summaries are left in either direction, each end may use a fiftieth of the bytes so far for anything else (`sync/ration.rs`). The earlier allowances were fixed sizes, chosen for passes of 7.5 MB,
and an end that had finished its own summaries took half the radio from its peer's. Members wait for their turn too. After three starved contacts the share is an eighth.
At first the ration also held back bundles that were at no shelter. That raised the p99 time for a body to leave its camp from 64 to 80 hours, so they are exempt.
The limit on early pushes had never worked, because the bytes that it compared were not counted.

**Fewer repeats.** Each carrier of a posted phone's waiting write used to place it as soon as its past came, though the same pass usually brought the write a moment later. The carrier now waits
for the end of the summaries, and keeps the body as a bundle of the segment that has the write (`hub/placed_elsewhere.rs`).

**The publisher follows the border carriers.** Of a district's three listed publishers, the one with the most calls ranks first (`editions/border_calls.rs`). Letting any shelter take over would also help where
none of the three is on the road. We rejected that, because a laptop and a phone stolen from any one camp could then forge the province's news.

## What each change gained

Each row is one simulated run of `fork`, seed 2, and has the changes above it.

| | find p95 | p95 of lateness | worst district | open p95 | told lasting, p95 |
| --- | --- | --- | --- | --- | --- |
| Before | 1.266 | 39.9 h | 1.398 | 0.90 | 103.9 h |
| The ration | 1.208 | 34.6 h | 1.300 | 0.87 | 102.0 h |
| Fewer repeats, members wait for both directions, no proofs at home, and compressed receipts | 1.200 | 34.6 h | 1.281 | 0.90 | 95.2 h |
| Foreign editions first, and bundles at no shelter exempt, in a later build | 1.176 | 34.6 h | 1.243 | 0.90 | 95.2 h |

These are single runs of a dev build at `587432a6`. Seed 3 ran the same changes before a rebase. Seeds 1 and 3 were used in the model, but no constant was tuned on their simulations.

| | find p95 | p95 of lateness | worst district | open p95 | `check` |
| --- | --- | --- | --- | --- | --- |
| `fork` 1, which gave 1.102 and 26.6 h earlier | 1.060 | 16.5 h | 1.068 | 0.86 | passes |
| `fork` 2 | 1.176 | 34.6 h | 1.243 | 0.90 | passes |
| `fork` 3, which gave 1.132 and 40.9 h earlier | 1.060 | 33.0 h | 1.057 | 0.92 | passes |
| `fork` 1, with each trunk town listed last of the three publishers | 1.071 | 20.2 h | 1.072 | 0.87 | not run |

Seed 2 still misses the ratio of 1.15, and seeds 2 and 3 miss 24 hours. On seed 3, one probe was found 73 hours late, and was still unopened when the run ended. `basin` has not been run with these changes.
The ration has one cost on seed 2: the p99 time until a writer hears of custody rose from 38 to 53 hours, probably because receipts wait.

On `fork --waiting --hours 260`, a waiting family opens the record at 1.85 times the limit for finding it (p95), against an aim of 1.5. That scenario was not run before, so the ration's effect on it is unknown.

On `valley` with 24 hours of writes and 4,000 old records, cut at 110 hours, find p95 is 1.000 and a flooded update costs 15.8 bytes, against a target of 15. Segments take 14.0 of them, and everything else 1.8.
