# Indexing receipts, and other walks of a backlog

## The problem

`fork --migrate` was said never to finish. It does: at `f9cbe280` it took 3,630 CPU seconds on an idle machine, against a target of 1,500. An earlier profile had `offers_for` at 28%,
so we expected one more queue of what is due to be the answer. We sampled the run at several points up to hour 138, and the whole of a smaller one (`--updates-per-day 5000 --records 1000 --pass-kbps 12`).

| share of the samples at `f9cbe280` | hour 138 | the smaller run |
| --- | --- | --- |
| Coding deltas at the sender | 12.8% | 7.1% |
| `offers_for`, of which answers are 2% | 10.6% | 10.6% |
| Decoding deltas at the receiver, which the simulator should be spared | 6.5% | 0.8% |
| `await_other_positions` | 6.4% | 1.2% |
| Finding a bundle's holders for `exports::unsettled` and `exports::proofs` | 5.0% | 12.0% |
| Merging and folding the index | 7.2% | 4.3% |
| Scrubbing | 1.2% | 4.3% |

So no one walk was large. What several had in common was the question of who holds a range, which searched every device's receipt.

## The changes

| change | where |
| --- | --- |
| Receipts have an inverted index for each lane of a stream. It is built at the first question, and dropped when a receipt changes in that lane. It replaces `Census` | `custody/src/pledgers.rs` |
| `offers_for` makes its cheap tests first, and `Holders` counts sites without allocating | `bodies/routing.rs`, `custody/src/lib.rs` |
| The log lists its loose items, where each question about them walked all of it | `log/src/lib.rs` |
| A hub looks up the log's repeats in a hash table | `hub/evidence.rs` |
| A simulated sender keeps its deltas' outcomes for 256 KB, even when its model is full. A receiver that missed one decoded every delta since the primer | `log/src/deltas/sending.rs` |

The digests of 40 hostile worlds and 12 with districts are unchanged, and so is the number of steps in each run below.

| user CPU seconds | before | after | target |
| --- | --- | --- | --- |
| `fork --migrate` | 2,849 | **2,292** | 1,500 |
| `fork --draft` | 1,649 | **1,693** | 1,500 |
| `fork` | 1,254 to 1,320 | **1,336** | 500 |

**Only `--migrate` gained.** Each figure is one run, on different machines of one kind, and the builds also differ by unrelated commits. The changes were not timed one by one,
since a build took ten minutes, so their shares in the first table are upper bounds on their gains. The fall from 3,630 to 2,849 came before them, mostly from placing each posted phone's write fewer times.

## What we considered

- **Keeping each bundle's standing in its manifest**, which the last profile had suggested. Exports, proofs and hubs also ask about ranges that are not in the hold, and a standing depends on the membership too.
  The index depends only on receipts, and takes 12 bytes for each edge of a run among up to 64 holders.
- **Skipping `await_other_positions` when nothing has changed.** The ledger changes in six places, and missing one would leave a write without its mark.

## The limit

While people write, the profile is flat. At hour 15 of `--migrate`, signing was 8%, the coder 7%, searches 7%, merging 5% and the checker's recorder 4%. The target for `fork` allows 100 µs for each of its
4.8 million steps, and they take 280. No queue closes that gap. The largest item that is left is the sender's coding of each segment for each peer.
Each half-hourly tidying still weighs a whole backlog again, since bundles become due by age.

## A handheld's intake

`intake_speed.py PROGRAM intake --backlog summaries --takers handheld --reports 0` had not been run since the link coder came. A third of the phone's time went to decoding segments a second time.
A pass brings its bundles after all its segments, and a phone keeps the outlines of only 16,000 updates, so with 40,000 every one had been displaced before its bundle came.
A displaced outline now leaves its bodies' digests behind, which is all that a bundle's check needs (`log/src/outlines.rs`). That takes up to 260 KB more on a phone of 64 MB.

| µs of CPU for each update, in alternate runs at a load of 150 | | | |
| --- | --- | --- | --- |
| `f9cbe280` | 53 | 57 | 58 |
| `11d7417a`, which has this among other changes | 35 | 36 | 36 |

This backlog has no bodies, so it shows the largest gain. With one body in eight, the digests reach back about 65,000 updates.

**The target of 15 is missed.** Of the 53, decoding the delta took 6, coding it again to store it 7, other decoding 3, the index 7 and commits 4. Storing columns would save about 4, for 43% more of the phone's disk.

## The checker

Half of a check of the smaller run went to listing the holders of the same summaries, for each "unavailable here" among the closing requests. The judge now asks once about each write that others depend on,
and does not list holders in order when it needs only one. On a history of 56 hours its output is the same, and it took 3.1 seconds in a development build against 3.4 in a release build.
The history's format changed meanwhile, so the run that showed the cost was not checked again.

## Tests

`pledgers.rs` holds the index against the receipts themselves, and counts the lanes that a receipt makes it build again.
