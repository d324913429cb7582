# In what order summaries flood

## The problem

When a pass cannot take everything, a camp gives a vehicle its log oldest first, in causal order. But a vehicle shows nothing to anyone, so it
could take slices in any order and leave the sorting out to shelters. A truck that has been parked for two days spends its
first pass on news that every camp on its route already has. That looked like the main loss under load.

## What we measured

Letting vehicles hold a log with holes would mean sets in place of vectors throughout, so we modelled it first:
`tools/flood-order.py SCENARIO 19 27 45 67`, on the contacts of `valley-1000`, seed 1. The figures are the p95 time to find
over its limit, for writes in all 96 hours. 19 bytes an update is `valley`; 27 is about `valley-1000` at twice its load.

| order | 19 bytes | 27 | 45 | 67 |
| --- | --- | --- | --- | --- |
| **The log's order** | 1.00 | 1.02 | 1.25 | 1.92 |
| Oldest first | 1.00 | 1.02 | 1.28 | 1.92 |
| Newest first | 1.00 | 1.01 | 1.18 | 1.81 |
| Rarest first (needs an oracle) | 1.00 | 1.01 | 1.15 | 1.75 |
| What the next two camps lack (needs an oracle) | 1.00 | 1.01 | 1.17 | 1.73 |

In an earlier form of the model, giving either direction of a pass priority over the other was no better than sharing it evenly.

## The choice

The guess was wrong. At the loads that Floodline is built for, the order makes no difference, and far beyond them even knowing the future gains a tenth. Going from 45 bytes
to 27 gains twice that. So the log's order stays, with its one vector and its safe cut at any byte, and the effort went into bytes.

## Short passes

With `--short-passes` the ratio is 3.7, and no order mends that. The same model, at 14 bytes an update, on the probes' hours:

| the log's order | oldest first | newest first | rarest first | what the next camps lack | the log's order, with no limit on the long passes |
| --- | --- | --- | --- | --- | --- |
| 3.80 | 3.66 | 3.73 | 3.66 | 3.53 | 3.76 |

The physical limit counts a one-second pass as if it could carry everything. It can carry 18,000 summaries, and the valley writes 75,000 between two passes. So the news in effect moves only on the
one pass in four that is long. Sending sightings ahead of all else might help, but they could not be shown without what they depend on.
