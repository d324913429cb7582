# Where a find waits

## The question for many machines

With cores, where do the hours go between a sighting and its last shelter, at full size? One `basin` needs 33 GB and over two hours of CPU, and each `fork` half an hour,
so they are played side by side on machines of 8 cores: one for each `fork`, and four for `basin`.
The same runs are repeated after each large change, with one more question: does `basin` give the same finds with pooled indexes as without?

## Method

Each run is `floodline-lab sim` at the preset's full size, in a release build, with seed 1 unless said. `province` itself was not played: `basin`, at a tenth of its camps and load, is the largest here.
The *limit* is the earliest arrival over the scenario's own contacts with unlimited bandwidth and no computing, as the benchmark's scorer counts it. The machines are the shelters, and one has finished when a search there finds the sighting.
Each cell is the measured hours from the write, and then the limit's. `floodline-lab late` charges each lost hour to a contact.

## Before the coder and the passes were changed

These are of cores, addenda and a headquarters as they were first merged.

| run | p95 to find, and its limit | typical sighting: half of the shelters | 90% | the last | slowest 1% of sightings: the last | opening it: typical, and slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| `fork`, in its own district | | 31 / 27 | 53 / 45 | 56 / 48 | 118 / 92 | |
| `fork`, everywhere | 97 / 83 | 43 / 40 | 75 / 65 | 91 / 79 | 148 / 138 | 102 / 110, 223 / 259 |
| `fork --untidy`, seed 73 | 102 / 81 | 58 / 45 | 90 / 66 | 100 / 78 | 136 / 118 | 130 / 114, 240 / 242 |
| `fork --linked 33` | 60 / 47 | 18 / 17 | 47 / 34 | 66 / 44 | 99 / 75 | 41 / 47, 143 / 147 |
| `basin`, in its own district | | 34 / 30 | 54 / 46 | 63 / 52 | 167 / 102 | |
| `basin`, everywhere | 136 / 96 | 84 / 59 | 120 / 82 | 167 / 104 | 214 / 137 | 169 / 169, 323 / 294 |

The reference for opening is a round trip to the writer, which a nearer copy can beat.

| until 90% of the finds were made | `fork` | `--untidy` | `--linked 33` | `basin` |
| --- | --- | --- | --- | --- |
| A vehicle was in range of a camp | 0.42% of the time | 0.44% | 0.41% | 0.31% |
| It was sending or receiving | 0.10% | 0.15% | 0.13% | 0.12% |
| Passes that were 95% full | 29% | 55% | 47% | 33% |
| Of the wait of the first 90% of finds: for the first vehicles that could have brought it | 90% | 80% | 90% | 75% |
| The rest, for a later vehicle | 10% | 20% | 10% | 25% |
| The same for the last 10% of finds | 22% | 32% | 34% | 40% |

The whole simulation of `fork`, the lab included, took 2,350 CPU seconds for 307 devices over 336 hours, so a device computes for under 0.001% of the time.

**Why the last were last.** They had the longest roads, and met full passes on them. No device was slow, and these runs have no faults. Of `fork`'s 5.9 lost hours for each journey, 5.7 were at a full contact.
In `basin`, three quarters of the lost hours were between a foreign shelter and a foreign vehicle, where cores take about 10 bytes an update.

**What follows.** Devices wait, for roads that we cannot change and for room in a pass. So the work is to make the bytes ahead of a name fewer: the coder, a core's fixed part, and notices. CPU time does not move this figure.

## After fewer segments, cores first and the link's coder

These are of `53852a6c`. [Cores first](cores-first.md) and [the coder](priming-the-coder.md) have each change's gain by itself.

| run | p95 to find, and its limit | typical sighting: half of the shelters | 90% | the last | slowest 1% of sightings: the last | opening it: typical, and slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| `fork`, in its own district | | 28 / 27 | 46 / 45 | 49 / 48 | 115 / 92 | |
| `fork`, everywhere | 84 / 83 | 41 / 40 | 65 / 65 | 79 / 79 | 140 / 138 | 90 / 110, 212 / 259 |
| `fork --untidy`, seed 73 | 82 / 81 | 46 / 45 | 67 / 66 | 82 / 78 | 118 / 118 | 108 / 114, 224 / 242 |
| `fork --linked 33` | 49 / 47 | 17 / 17 | 37 / 34 | 49 / 44 | 75 / 75 | 37 / 47, 115 / 147 |
| `fork --draft` | 141 / 86 | 63 / 38 | 122 / 63 | 159 / 77 | 222 / 140 | 147 / 117, never / 246 |
| `basin` | 107 / 96 | 66 / 59 | 93 / 82 | 118 / 104 | 150 / 137 | 141 / 169, 270 / 294 |

| until 90% of the finds were made | `fork` | `--untidy` | `--linked 33` | `--draft` | `basin` |
| --- | --- | --- | --- | --- | --- |
| A vehicle was sending or receiving | 0.10% of the time | 0.15% | 0.12% | 0.14% | 0.12% |
| Passes that were 95% full | 25% | 55% | 42% | 53% | 30% |
| Of the wait of the first 90% of finds, the part for a later vehicle than the first | 2% | 4% | 2% | 36% | 9% |
| The same for the last 10% of finds | 4% | 2% | 6% | 52% | 17% |

Charging each device for its computing, at measured rates, moves `fork`'s lateness by under a minute. The simulator's disks are in memory, so time on disk was not measured.

`basin` went from 1.416 and 64 hours late to 1.165 and 37 at `003887e9`. Models that a pair keeps between contacts and a shorter framing of cores came next, with smaller changes, and it reached 1.117 and 31. Editions gave 1.099 and 27.

**What stands in the way now.** In `fork` it is the roads: 98% of the wait is for the first vehicle that could have come. `basin` and `--draft` still lose most of their hours where cores fill a pass abroad.
`basin`'s camps each write little, so its cores are small, and each carries 128 bytes of signatures. In `--draft` an update cost 28 bytes against 11, because of [strays](strays.md).

## What fills a pass in `basin`

A temporary trace followed `basin` seed 1, without its reads and searches, to hour 60. That is early, and only four passes had been full, so the sample is small. They moved 9.2 bytes for each new update.
Cores as deltas were 93% of them, pushes 3%, and vectors, acknowledgements and encounters 2%. Repeats were under 1%. So nothing but the cores themselves is worth shrinking.
The mean of all 210,000 such cores on any link had 73 updates:

| part of a core | bytes | share |
| --- | --- | --- |
| Coded updates, at 6.3 bytes each | 458 | 69% |
| Two signatures | 128 | 19% |
| Its signed past, and its writers' first updates | 25 | 4% |
| The chain's head, and its start where the link had not had that | 22 | 3% |
| Needs, vouchers' numbers, lengths and the message around it. The last two are estimated | 35 | 5% |

[Keeping every pair's model, and shortening the past](priming-the-coder.md#keeping-every-pairs-model), brought `basin` to 1.104 and 29.1 hours. **It misses its targets of 1.06 and 20, and editions' 1.099 and 27.**
The signatures are the one large part that is not news. None of these ways to shrink them was built, and their savings are estimates:

| option | saves, of a core | what stands in the way |
| --- | --- | --- |
| The second voucher signs a Merkle root over all the cores that it makes for one pass | 45 bytes, or 7% | It must open a whole backlog before it sends any. Each stored core grows by its path, and the link's model must rebuild paths |
| Both vouchers do | 90 bytes, or 14% | The first voucher is the camp's hub, which seals about one segment a pass. A vehicle would have to be first, so segments would cross the first pass whole again |
| A later core's signatures cover its stream's earlier cores | Little | A pass seldom has two cores of one stream, and a cut contact would leave cores that nobody can verify |
| One BLS signature for both | 80 bytes, or 12% | A second key in every certificate |

Each of them changes how a core is signed, which every later release must now keep for its older peers.
