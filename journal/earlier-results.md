# Earlier results in one valley

These were measured before the fleet had districts. [The current results](../docs/results.md) give the commands.

## One valley

These figures are from before segments had an adaptive coder and bodies were [pushed](pushing-bodies.md), which change the bytes and the time to become lasting. `fork` is run here as one district.

These runs used release builds and seed 1, on a virtual machine with 32 AMD EPYC cores that ran nothing else. The two scenarios ran side by side, except in the second run of `valley-1000` at `d0c3401`, which ran alone.

    make_scenario.py valley-1000 VALLEY
    make_scenario.py fork FORK --write-hours 48 --hours 168 --probe-hours 24 48
    floodline-lab sim VALLEY --out VALLEY_RESULT --threads 20
    floodline-lab sim FORK --out FORK_RESULT --threads 12

| | `valley-1000` at `d0c3401` | `valley-1000` at `7277fd5` | short `fork` at `d0c3401` | short `fork` at `7277fd5` |
| --- | --- | --- | --- | --- |
| Runs | 2 | 1, **stopped at hour 111 of 336** | 1 | 1 |
| Run time | 308 and 317 s | **over 400 s** | 234 s | 119 s |
| CPU time | 4,840 and 5,138 s | **over 5,578 s** | 1,196 s | 1,022 s |
| Find: p50, p95 and p99 ratios | 1.000, 1.000, 1.000 | | 1.242, 1.312, 1.313 | 1.240, 1.309, 1.308 |
| Find: p95 | 48.3 h | | 112.3 h | 112.0 h |
| Never found | 0 of 23,417 | | 69 of 9,652 | 64 of 9,652 |
| Never opened | 0 of 600 | | 32 of 197 | 32 of 197 |
| Open: p95, and its ratio | 102.6 h, 0.81 | | not reached | not reached |
| Find with no laptop: p50, p95 | 33.3 h, 58.4 h | | 60.5 h, not reached | 60.3 h, not reached |
| Never found with no laptop | 0 of 4,107 | | 140 of 2,338 | 138 of 2,338 |
| Bytes for a flooded update | 16.1 | | 23.7 | 23.6 |
| The writer told "lasting": p95 | 54.1 h | | 77.2 h | 77.2 h |
| `check` | passes | not run | **fails** | **fails** |

- **`valley-1000` takes longer to simulate at `7277fd5`.** A time limit of 400 s stopped the run, so it has no result. It had by then taken 26% more time and 9% more CPU than the slower whole run at `d0c3401`. The cause is not known.
- **The short `fork` fails `check` at both commits**, on three clauses about the end of a run. At `7277fd5`, the clause that every write is at every shelter was broken 2,928 times, that all copies are identical 381 times,
  and that three shelters have each record whole 228 times. At `d0c3401` the counts were 3,123, 422 and 228. The run is half as long as the preset, and probably ends before its backlog has drained. No longer run has confirmed that.
- **`valley-1000 --sprawl` has no result.** A dev build of `7277fd5` ran it with 8 threads on a busy machine. We stopped it after 40 minutes, 3.5 hours of CPU and 23 GB, when it had reached its last hour but had not written its result.

On the same machine, a clean `cargo build --release` took 87 s at `7277fd5` and 214 s at `d0c3401`. A cold `CI=true ./check.sh` took 418 s at `7277fd5`, and one of its tests failed. Each was timed once, and [the journal](build-and-test-times.md) has the stages.

## Older figures

**The rest of this page was measured on earlier commits, and has not been measured again.** Each figure names its commit. Later fixes changed the store, the links and the checker,
and [some have a cost](costs-of-the-first-fixes.md), so "passes" is the verdict of the checker as it was then.
Each row is one run, on 32 cores that were shared with other work unless it says otherwise. No run leaked, and in none was a probe never found at a shelter, opened or custodied, or gone at the end.

## The full valley, and real processes

| | commit | find p50, p95, p99 | find p95 | worst shelter, origin | other updates, worst p95 | open p95 | far custody p95 | bytes an update | took | `check` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| *target* | | *1.05, 1.05, 1.10* | | *1.25* | *1.05* | *1.0* | *1.15* | *20* | *30 min on 32 cores* | |
| `valley`, `sim`, seed 1 | `b73c6dc` | 1.000, 1.000, 1.000 | 49.1 h | 1.00, 1.01 | 1.004 | 0.79 | 1.000 | 19.6 | 14 min on 10 | passes |
| seed 2 | `b73c6dc` | 1.000, 1.000, 1.001 | 66.6 h | 1.00, 1.01 | 1.023 | 0.83 | 1.000 | 18.1 | 8 min on 10 | passes |
| seed 3 | `b73c6dc` | 1.000, 1.002, 1.003 | 61.8 h | 1.03, 1.07 | 1.016 | 0.84 | 1.000 | 18.8 | 7 min on 10 | passes |
| `valley-1000`, **`run`**, seed 1 | `b73c6dc` | 1.000, 1.000, 1.000 | 48.3 h | 1.00, 1.00 | 1.002 | 0.81 | 1.000 | 14.0 | 30 min, shared | passes |
| seed 2 | `4636e6e` | 1.000, 1.000, 1.001 | 67.0 h | 1.00, 1.03 | 1.008 | 0.81 | 1.000 | 13.2 | | passes |
| seed 3 | `4636e6e` | 1.000, 1.000, 1.000 | 62.2 h | 1.00, 1.00 | 1.007 | 0.86 | 1.000 | 13.6 | | passes |

At `e0af497`, with 32 cores to itself, `valley` took about 5 minutes and 33 GB ([the runs](old-against-new.md#alternating-runs)). `valley-1000` on real processes took 15 minutes at `e0af497`, and 30 to 55 when these ran on the overloaded machine.

On seed 1 of `valley-1000` at `b73c6dc`, the simulator's p95 times to find, open, custody and lasting were within 0.2% of real processes'. At `e73d1f2`, they were within 2% on all three seeds.

Seed 1 was also run once on later commits, with the same ratios to find, and passed `check`: `valley` in the simulator at `dc2b8b7` took 23.0 bytes an update, and `valley-1000` on real processes at `04c803e` took 17.4.

"Other updates" are samples of reports, check-ins, corrections and counts, from all 96 hours of writing. The probes are from hours 12 to 36 only.
No write was refused, and every write was lasting by the end. In `valley`, seed 1, at `b73c6dc`:

| time to | p50 | p95 |
| --- | --- | --- |
| Custody beside a shelter | under 1 s | under 1 s |
| A body outside its camp | 2.7 h | 8.2 h |
| A body at three shelters | 12.4 h | 28.7 h |
| The writer told "lasting" | 28.8 h | 56.1 h |
| Find in a camp with no laptop (p95 ratio 1.000, and 1.008 at worst of the three seeds) | 33.3 h | 58.8 h |

Where the contacts' bytes go in that run: bodies 49.3%, summaries 47.1%, receipts 2.1%, bookkeeping 1.3%, duplicates 0.1%, and handshakes and scores less.

## Under strain

`valley-1000`, seed 1, `sim`.

| variant | commit | find p95 | target | other updates, worst p95 | open p95 | far custody p95 | `check` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--reroute` | `b73c6dc` | 1.000 | 1.05 | 1.001 | 0.80 | 1.00 | passes |
| `--depots 2` | `b73c6dc` | 1.000 | 1.05 | 1.002 | 0.76 | 1.00 | passes |
| `--faults`, and then `floodline-lab strike`, which destroys a laptop in its busiest hour | `b73c6dc` | 1.009 | 1.15 | 1.011 | 0.81 | 1.01 | passes |
| `--updates-per-day 600000` | `4636e6e` | 1.004 | 1.15 | 1.020 | 0.86 | 1.00 | passes |
| `--updates-per-day 900000 --hours 400` | `8c26674` | 1.066 | | 1.159 | 0.91 | 1.02 | passes |
| `--updates-per-day 1500000 --write-hours 48 --hours 400` | `8c26674` | 1.273 | | 1.318 | 0.95 | 1.76 | passes |
| `--whole --hours 720` | `8c26674` | 1.025 | 1.15 | 1.060 | 0.92 | 1.27 | passes |
| `--short-passes --hours 720` | `4636e6e` | 3.82 | an overload | 4.17 | 2.09 | 3.93 | passes |

![The ratio against load](../docs/pictures/load.svg)

- **`--whole`**: every write is lasting within 225 hours. Until the writer is told so, the p95 is 150.3 hours with the score, 153.7 with spraying and 158.1 with random carriers (those two at `4636e6e`). That is a small win,
  and in ordinary traffic the score is the slowest of them by 2 to 5 hours (`43e5b8c`). [The journal](routing-bodies.md) has the whole comparison.
- The run at 1,500,000 has half the hours of writing, so that it fits in memory.
- **Overload starves no camp.** In every row, the camps with no laptop found each probe, at p95 ratios of 1.11 at 900,000 a day, 1.45 at 1,500,000 and 3.7 with short passes. [They once did not](overload.md#a-rescue-that-cut-a-camp-off-from-its-hub).
- Passes of under 2 seconds are at least 84% useful bytes, against a target of 80%.
- On real processes, `creek --faults` and `valley-100 --faults` find at 1.000 and pass `check` (`b73c6dc` and `4636e6e`).
- With no vehicle at all (`floodline-lab make walkers`), two walking responders take a camp's writes to custody in 14.1 hours at p95 (`b73c6dc`).

## Contacts, and one device

`floodline-lab device SCENARIO` on `valley`, seed 1, with 300 requests of each kind in each phase. The first run is at `b73c6dc`, with a run of `creek` beside part of it, and the other three at `e0af497`.
`floodline-lab pass` ran three times at `b73c6dc`.

| | measured | target | |
| --- | --- | --- | --- |
| A shelter of 2 million records, p99 of search, read, write: at rest | 24, 8, 10; 21, 4, 5; 24, 4, 4; 26, 3, 6 ms | 50, 20, 20 ms | met |
| During a pass that brings about 300,000 updates | 25, 17.4, 16.0; 26, 19.7, 17.5; 34, 16.8, **24.0**; 29, 17.0, **21.8** ms | the same | **missed** in two runs of four |
| Serving after a kill | 1.3 s | 2 s | met |
| A shelter's memory | 123 to 125 MB | 512 MB | met |
| An ordinary handheld's memory; its CPU when idle | 15 to 16 MB; 0.03 to 0.06% | 32 MB | met |
| A keeper's memory | 26 to 30 MB | 32 MB | met |
| That of a handheld which is the hub of 199 | 32.0, **32.7, 32.5, 32.1** MB; 29.6 MB when [built for handhelds](../docs/deploy.md), at `e0af497` | 32 MB | **missed**, but for that build |
| Working out what to send at a first meeting | 21 KB, and 53 KB of receipts besides | 40 KB | met, if receipts are not counted |
| A contact with nothing new | 600 bytes | 1 KB | met |
| A real 30-second pass: first useful byte | 0.53, 0.56, 0.59 s | 1 s | met |
| The share of it that is useful | 93.1% each time; at `e73d1f2`, 90.8% with 1% loss | 90% | met |

What a shelter's requests wait for during a pass is [in the journal](index-in-steps.md#the-rest-of-the-wait). A handheld hub has no such target: its write p99 during that pass was 57 ms. Either kind of hub took under 2% of a core when its camp was idle.
A shelter now syncs before each read that shows something new, and a start writes the store's log again, so the times of reads and of serving after a kill are the likeliest to have changed.

## What a handheld remembers

`floodline-lab age --out DIR` at `e0af497`, with every handheld restarting daily. After 60 days a handheld's vectors, scores and receipts are 49 KB in a fleet of 105, and 338 KB in one of 1,012, against a target of 2 MB.
In a fleet of 4,004, at `24e3af9`, they were 0.82 MB at day 30 and 1.14 MB at day 55, where we stopped the run. **That is under the target, but has not levelled off.** The plots are of an earlier run, which had 1.09 MB at day 60.
A record edited 100,000 times stayed under 0.5 KB. Records now name [more of their writers](costs-of-the-first-fixes.md#order-and-reads), at about 8 bytes each.

![Metadata against days and devices](../docs/pictures/metadata.svg) ![A busy record against its edits](../docs/pictures/busy-record.svg)

`floodline-lab recall SCENARIO --hour 168`, on `valley-1000 --write-hours 192 --hours 360` at `b73c6dc`, searches in the 7 camps with no laptop.

| a name written | could have come | listed at once | with its status and place |
| --- | --- | --- | --- |
| In the last 3 days | 293 | 289 | 62 |
| 3 to 4 days before | 210 | 205 | 5 |
| 4 to 5 | 210 | 130 | 0 |
| 5 to 6 | 210 | 62 | 0 |

So most are only leads, until their records are sent for. A search that rides out for an older name is back in 28.5 hours at the median, and within 36 at p95. All 127 came back, the last after 45.5.

[Many machines](../docs/machines.md) and [the comparison with dtn7 and PouchDB](../docs/peers.md) have pages of their own. [The journal](old-against-new.md) compares these commits with the first baseline.

## The results that 0.3.0 replaced

### Several districts

Each row is one simulated run of a glibc release build of `53852a6c`, on machines of 8 cores, with seed 1 unless it says otherwise. Hours late are the p95 of each find's own lateness.

| scenario | find p95 over the limit | hours late | targets | open p95 | never found, opened | `check` |
| --- | --- | --- | --- | --- | --- | --- |
| `fork` | 1.018 | 7.1 | 1.05, 12 | 0.86 | 0, 0 | Passes |
| `fork`, seed 2 | **1.051** | **20.8** | 1.05, 12 | 0.87 | 0, 0 | Passes |
| `fork`, seed 3 | **1.051** | **12.0** | 1.05, 12 | 0.96 | 0, **1** | **1 record is not whole** |
| `fork --untidy` | 1.109 | **30.9** | 1.15, 24 | 0.98 | 0, 0 | **26% are not whole** |
| `fork --untidy`, seed 73 | 1.012 | 14.8 | 1.15, 24 | 0.88 | 0, 0 | **22% are not whole** |
| `fork --draft` | **1.637** | **81.6** | 1.15, 24 | 1.25 | 0, **10** | Not finished |
| `basin`, 3,003 devices | **1.117** | **31.0** | 1.06, 20 | 0.90 | 0, 0 | Not finished |
| `basin`, with `--index-one-in 20` | **1.113** | **30.7** | 1.06, 20 | 0.90 | 0, 0 | Passes |
| `fork --linked 33` | 1.029 | 0.5 | 1.10, 8 | 0.82 | 0, 0 | Passes |
| `fork --linked 10` | 1.010 | 0.2 | 1.10, 8 | 0.88 | 0, 0 | Passes |
| `fork --linked 33 --dark 1 --relapse` | 1.029 | 5.5 | 12 hours | 0.85 | 0, 0 | Passes |

- The column of "never" counts only probes that could have been found or opened in time.
- A record that is "not whole" still lacks [a note from another district](../docs/known-issues.md#waits-that-may-not-end) at the end of the run, so it breaks `WholeAtThree`. No other clause is broken.
- With [a headquarters](../docs/headquarters.md) that a third of the shelters reach, the p95 is 49 hours, against 84 with no links. If it is lost at hour 23, each district's p95 is no worse than with no links.
- With `sim --charge-cpu`, `fork` gives the same 1.018 and 7.1 hours.
- `fork` takes 1,400 CPU seconds, and `--draft` 3,700, where the targets are **500** and **1,500**. `fork --migrate` **does not finish** in useful time, and `basin` has not been run with other seeds or with `--faults`.

The largest fleets were last run at `ba4e87d`, which sent editions in place of cores. **`basin` was quicker with editions,** at 1.099 and 27.1 hours, so these may be slower now. The 21 days of `province` have not been played.

| scenario, at `ba4e87d` | find p95 over the limit | hours late | machines of 8 cores, and minutes |
| --- | --- | --- | --- |
| `basin-1000`, 991 real processes | 1.061 | 21.6 | 12, 16 |
| `province-light`, 10,006 devices | 1.002 | 0.0 | 5, 15 |
| `province --records 200000 --write-hours 48 --hours 384 --probe-hours 24 48`, 30,005 devices | 1.036 | 18.7 | 36, 28 |

The journal shows [where the hours go](where-a-find-waits.md), and what each change gained: [cores](cores.md), [sending them first](cores-first.md) and [the coder](priming-the-coder.md). [scale.md](../docs/scale.md) has one real shelter and one phone under a province's load.

### One valley

Each row is one simulated run with seed 1.

| scenario | commit | result | target |
| --- | --- | --- | --- |
| `valley`, 4,100 devices | `b73c6dc` | find p95 1.000 | 1.01 |
| `valley-1000` | `3a28da2` | find p95 1.000 (48.3 h), open p95 0.73, and `check` passes | 1.01 |
| The same run, with 12 threads on a shared machine | `3a28da2` | **7,220 CPU seconds and 18 GB**. Release 0.1.0 took about 5,000, on another machine | 1,600 and 10 GB |
| `valley --records 4000 --write-hours 24 --hours 110 --probe-hours 6 24` | `587432a` | **15.8** bytes a flooded update, without pushed text | 15 |

`valley-1000` has no result with `--sprawl` or `--storm`. [Earlier runs](earlier-results.md) covered more seeds, real processes, overloads and faults. They have not been repeated on this code.

### Waiting families

At `ba4e87d`, a waiting family has the whole sighting in **1.41** times the limit at p95 on `valley-1000 --waiting`, and **1.80** on `fork --waiting --hours 260`. The targets are 1.2 and 1.5.
Each is one run of seed 1. [Full passes limit both](pushing-bodies.md#where-the-rest-of-the-wait-goes).

## Several districts, on 0.3.0

Each row is one simulated run of a glibc release build of `11d7417a`, on machines of 8 cores, with seed 1 unless it says otherwise. Hours late are the p95 of each find's own lateness.
A *pooled* run used [`--index-one-in 20`](../docs/lab.md#what-the-lab-does-and-does-not), so a find there shows that the sighting has arrived, and not that a search ranks it.

| scenario | find p95 over the limit | hours late | targets | open p95 | never opened | `check` |
| --- | --- | --- | --- | --- | --- | --- |
| `fork` | 1.015 | 4.9 | 1.05, 12 | 0.86 | 0 | Passes |
| `fork`, seed 2 | 1.017 | 9.8 | 1.05, 12 | 0.87 | 0 | Passes |
| `fork`, seed 3 | **1.0501** | **12.001** | 1.05, 12 | 0.88 | **1** | Passes |
| `fork --untidy` | 1.103 | **28.7** | 1.15, 24 | 0.94 | 0 | **24% are not whole** |
| `fork --untidy`, seed 2 | 1.055 | 23.7 | 1.15, 24 | 0.94 | **2** | **23% are not whole** |
| `fork --untidy`, seed 3 | 1.027 | 18.6 | 1.15, 24 | 0.98 | **2** | **21% are not whole** |
| `fork --draft` | 1.032 | 19.2 | 1.15, 24 | 0.84 | 0 | Passes |
| `fork --migrate` | **1.168** | **40.8** | 1.15, 24 | 1.05 | **5** | **23% are not whole, and 1% of writes lack a mark** |
| `basin`, 3,003 devices, pooled | **1.104** | **29.7** | 1.06, 20 | 0.90 | 0 | Passes |
| `basin`, seed 2, pooled | **1.129** | **33.5** | 1.06, 20 | 0.91 | 0 | Passes |
| `basin --faults`, pooled | **1.108** | **30.4** | 1.06, 20 | 0.88 | 0 | **Fails in [a camp that is cut off for good](the-whole-province.md#basin---faults-cuts-a-camp-off)** |
| `fork --linked 33` | 1.021 | 0.4 | 1.10, 8 | 0.82 | 0 | Passes |
| `fork --linked 10` | 1.010 | 0.2 | 1.10, 8 | 0.88 | 0 | Passes |
| `fork --linked 33 --dark 1 --relapse` | 1.025 | 0.5 | 12 hours | 0.87 | 0 | Passes |
| `basin --linked 10`, pooled | 1.077 | **20.3** | 1.10, 8 | 0.90 | 0 | Passes |

- Every run found each sighting that could have been found. The column of "never" counts the probes that could have been opened in time.
- A record that is "not whole" still lacks [a note from another district](../docs/known-issues.md#waits-that-may-not-end) at the end of the run, so it breaks `WholeAtThree`.
- With [a headquarters](../docs/headquarters.md) that a third of the shelters reach, the p95 is 48 hours, against 84 with no links.
- `fork` takes **1,340** CPU seconds, where the target is 500. `--draft` takes **1,690** and `--migrate` **2,290**, where it is 1,500.
- **The 21 days of `province` have not been played,** since [they need about a million CPU seconds](the-whole-province.md). This release has no result for 30,000 devices: a run of two days of writes ran out of memory. `basin --linked 33` was stopped unfinished.
- **`basin` was quicker with editions,** which cores replaced: 1.099 and 27.1 hours at `ba4e87d`.
