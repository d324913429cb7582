# Pooled indexes, and what a simulated write costs

## The problem

`sim` of `fork` took 1,714 CPU seconds and 6.8 GB, against a target of 500 seconds. The 21-day province could not be played at all, because
every device that keeps a log indexes every update, and every shelter matches every report. The shares are from one profile of a whole `fork`.

| share | work | of which |
| --- | --- | --- |
| 33% | Searches, by people and by the lab | 18% in the name index, and 10% decoding whole rosters for their hits |
| 14% | Merging updates into indexes | 4% finding the names that edits replace |
| 6% | The adaptive coder | 2% coding writers' proofs again at each holder, and 1% decoding them again |
| 5% | Matching names for pushes | |
| 4% | Tidying | 2% the scrub |
| 38% | Everything else, in parts of under 5% | Reads of rosters at phones, signatures, the recorder |

The allocator was 16% across all of those.

## Changes that keep every digest

They were not timed one by one, so a share is the most that its change can have gained.

| share before | change |
| --- | --- |
| 10% | A hit decodes only its own guests of a roster (`Records::excerpt`) |
| 3% | An excerpt goes once through the stored fields and the changed ones, which are both in order |
| 3% | Simulated devices code and decode each writer's proof once between them |
| Part of 10% | A record decodes without a temporary vector for each field |
| 6% of `fork --draft` | Simulated devices remember half a million signatures, where they remembered 2,000. A waiting write is checked by each new holder for days |
| 3% of `fork --migrate` | A voucher does not decode the core that it has just coded. Real devices gain this too |

The digests of 28 stories and 30 hostile worlds were the same after the first four. Those of the last two were not compared.

We did not cut the lab's searches at the end, or their pages of 60 hits. The checker judges those hits, so either would have weakened it.

## The shortcut

With `--index-one-in N`, one camp in N keeps real indexes. Every other device has a *pooled* index (`index/src/pool`), which stores nothing.
The process keeps one list of updates for each record, and a device keeps only how far its log has got with each writer. A read merges the
updates that the device has had. The log, the links, the bytes on the air, custody and the checker are the product's own.

| option | why not |
| --- | --- |
| Most shelters have no index at all | A hub must read records to serve its phones, to complete records and to push texts. Finds would be known at a twentieth of the shelters |
| One shared name index, filtered for each shelter | A word's weight depends on the names around it, so ranks would depend on which thread was ahead |
| A pooled shelter matches only equal names | Most pushes are for near namesakes, and they are a fifth of all bytes |
| **A pool of updates, and names matched once** | Chosen |

Three things had to be made independent of the threads.

- A core omits digests, so an update has two forms. In a divided fleet the pool keeps the form without.
- The lab lists every reported name before the run, and each name that is seen is matched once against that fixed list.
- A handheld that skips part of a log, or forgets a writer, may have updates that the pool lacks. It gets a real index, which starts empty, as it would anyway.

## Against full runs

Each is one run on a machine with two to five times as many busy threads as cores, so the CPU times are rough.

| | full | `--index-one-in 20` |
| --- | --- | --- |
| `fork`: pairs of a probe and a shelter that were found | 9,900 | The same 9,900. 98.5% were within a minute of the full run's time, 1.4% later and 0.1% earlier |
| Its p95 over the limit, and hours late | 1.174, 33.6 | 1.175, 33.9 |
| Its p95 to open a probe | 202.7 h | 202.7 h |
| Its pushed bytes | 80.7 MB | 66.7 MB |
| Its `check` | Passes | **Fails**, for one record of 4,931 |
| Its CPU and memory | 1,714 s and 6.8 GB | 927 s and 3.7 GB |
| Two small districts with `--faults` and phones of 2 MB | 516 finds, and `check` passes | The same 516, each within a minute, and `check` passes |

The full run of `fork` was of a commit from before the changes above and the faster name index, so its CPU time is not the flag's gain alone.

**That failure has not been traced.** The sighting `267-e63746d8-678` was made 17 minutes before the writes ended, and never edited. The lab saw every body reach three shelters' disks,
but in the end this one read as whole at only two, which breaks `WholeAtThree`. It may be a fault of the pool, or one of the product's that the run's other timing exposed.
The run was `sim` of `fork` with seed 1 and `--index-one-in 20`, at `1fb637f3`.

**What differs.** People make no searches at pooled devices, so their writes have shorter pasts. A pooled shelter's find is timed by a read, which shows that the sighting has
arrived and not that a search ranks it. Fewer bodies are pushed, probably because each name is weighed among all the reports of the run. A pooled phone has more room, and never lacks a record.
A pooled record is merged without its log's advice, which matters only for stand-ins and false claims in a very busy record.

## What stops it now

**`fork` does not reach 500 seconds, even pooled.** In one run each, elsewhere and not alternated, a full run took 2,352 CPU seconds before and 1,532 after, with the first four changes above, the faster name index,
and changes to coding and passes. Its pooled profile is flat, and is the camps' own work: reading a roster before each edit is 10%, tidying 9%, coding 6%, signing 5% and writing 5%.
That comes to over 4 ms for each write, whatever the number of shelters.

**The province has not been played.** By extrapolation it needs about 300,000 CPU seconds. Its 7,400 logs still each look at each of 12.6 million updates, at about 1.7 µs in `fork`'s profile,
for their writers' marks, for advice and for the parts that follow the log. The next step is to work those out once for each segment.
Each log also keeps about 350 bytes for each of 200,000 segments, and each host keeps every update decoded, so we expect 400 to 600 GB and 12 GB more on each host.
