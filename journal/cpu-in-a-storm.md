# CPU in a valley and in a storm

## The problem

`valley-1000` had grown from about 5,000 CPU seconds to 7,220, and took 18 GB. The targets were 1,600 seconds and 10 GB. With `--sprawl` or `--storm` it had never finished.

**The changes below save 13 to 25% on a shortened valley, so the CPU target is still missed. Nothing here reduces memory much, and we did not measure it.**

## How it was measured

Each figure is one run of a development build under `perf`, with 8 threads, on 32 cores at a load of 50 to 200. The builds also differ by unrelated commits.
A change's gain is the time under the functions that it touched, since we did not build each change alone.

| name | `make_scenario.py valley-1000` with |
| --- | --- |
| short valley | `--records 20000 --write-hours 12 --hours 60 --probe-hours 2 12` |
| small storm | `--storm --records 20000 --updates-per-day 30000 --hours 480 --probes 100 --handheld-mb 8 --pass-kbps 200` |
| short storm | The same, with `--write-hours 30 --hours 240 --probe-hours 6 30` |

## The valley

| change | measured under | CPU seconds before | after |
| --- | --- | --- | --- |
| A phone's list of names keeps each distinct word once, by number | `NameList::search` | 92 | 33 |
| The push matcher finds older reports in the 48 nearest postings, and not by a ranked search. It skips that while it remembers every report | `match_sighting` | 93 | 42 |
| A carrier stores a pushed body at zstd level 1, and not 9 | `keep_pushed` | 24 | 7 |
| Clones of a record share its fields, and a cache keeps the record that it read last | `Cache::get` | 22 | 17 |
| All together | the short valley | 1,026 | 889 |

Pushes weigh more in the full valley, which moves 17 times their bytes for 10 times the writes. These are the costs of compressing one sighting of 2.4 KB:

| zstd level | alone | in a batch of 50 |
| --- | --- | --- |
| 1 | 1,419 bytes, 18 µs | 1,199 bytes, 12 µs |
| 3 | 1,421 bytes, 25 µs | 1,099 bytes, 20 µs |
| 9 | 1,405 bytes, 82 µs | 1,052 bytes, 61 µs |

Batches still cross at level 9, because waiting families are limited by bytes. Sending the stored rows as they are would need no compression, but would take a third more of each pass.

The table's first matcher also looked up fewer spellings, and compared names before the linker did. That run pushed 356 MB where the old code pushed 373, and left 253 probes unopened at hour 60 instead of 244.
So we counted how many of the linker's matches each method recalls, for 1,200 sightings, and removed both short cuts:

| method | same name, of 136 | probable, of 78 | weaker, of 178 | µs |
| --- | --- | --- | --- | --- |
| A ranked search | 136 | 77 | 166 | 1,945 |
| Nearest postings, with both short cuts | 136 | 74 | 166 | 720 |
| **Nearest postings** | 136 | 77 | 168 | 658 |

With the final matcher, the short valley pushed 367 MB and left 249 probes unopened, so a small difference remains, and we did not trace it. We did not run `--waiting`.
That run took 774 CPU seconds. It had no further speed-up, so the gap from 889 probably shows how much a busy machine blurs these totals.

## The storm

We expected `offers_for` and `round_up` to be the cause. In the small storm, which we stopped at hour 99 after 1,793 CPU seconds, `offers_for` took 6%, and `round_up` did not show.
The cost that grew was that of phones which are short of room. Each asked every holder about every bundle every few seconds, and walked its log once for each shelter's site.

- **A device keeps how well each bundle is backed** (`custody/backing.rs`) until a shelter's or a vehicle's receipt changes. It still checks the receipts themselves before it evicts anything.
- **One walk through the log serves all sites** (`custody/sheltered.rs`). Only the three sites that have got furthest in a stream can matter.
- **An offer sorts each carrier's scores once**, and not once for each bundle.

| share of CPU | small storm, before | short storm, after |
| --- | --- | --- |
| Eviction | 15.5% | 3.5% |
| `Holders::sufficient`, partly within that | 13.1% | 0.9% |
| `Sheltered::find`, partly within that | 6.6% | 0.3% |

The two columns are different scenarios, and the shorter one holds fewer bundles, so they overstate the gain. The short storm finished in 745 CPU seconds, with a find p95 of 1.021 times the limit, and passed `check`.

**A run that has reached its last hour is not finished.** The lab then repeats every successful search at every lookout, and with `--sprawl` many more of those are phones. That took 220 of the short storm's 552 seconds.

The short valley with `--sprawl` finished in 2,011 CPU seconds, with a find p95 of 1.000, and spent half of its 14 minutes after its last hour. `check` broke only three clauses about convergence at the end.
That run stops 48 hours after its last write, when news is still on the road, so it gives no verdict on those.

## What was dropped

- Sweeping a letter's three slots together in `chance_of_spelling` gave the same bits in 88 ns instead of 109. That is under 2% of a run.
- Not matching reports that have no camp did nothing for the benchmark's backlog, whose reports were still matched.

## What is left

- Searches at hubs are a quarter of the short valley, and many are the lab's own. About a fifth of a shelter's search goes to decoding whole records.
- Every shelter matches every report, which is 4% of the short valley.
- **The `backlog` lines did not improve**: 2.3, 5.4 and 7.2 CPU seconds, against 2.2, 5.2 and 6.9 before. We had blamed the search of the index, but the taker's time is in `Linker::matches`, for pushes and for the desk, and in the coder.
- In a storm's quiet days, a third of the time is the half-hourly tidying, and scrubbing is the largest part of that.
- The target allows about 1 ms for each write or lookup, on all devices together. No single remaining cost is large enough to close that gap.
