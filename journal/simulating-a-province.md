# Simulating a province

**The problem.** A scenario of four districts and 307 devices took 1,700 CPU seconds on a development build, and its check 127 more.
One of 10,000 devices did not start within 52 GB.

**Where the time went.** These are shares of one profile. The changes were not timed one by one.

| share | cause | change |
| --- | --- | --- |
| 21% | Handhelds searched their caches for the lab, largely to repeat every probe at the end | Only shelters search again, since only they are reported. At most 10 handhelds are lookouts |
| 13% | A handheld hub merged a whole roster for each guest in a slice | It merges each roster once a batch |
| 5% | One edit merged its cached record with the journal five times | The last merged record is kept |
| 4% | Verifying signatures | The simulator does not verify one that it has just seen made |

With a release build on 32 idle cores, the simulation fell from 165 s to 92 s (medians of three), and the check then took 68 s.
That comparison also includes the changes to editions, coding and search between the two commits. The digests of 120 worlds were unchanged by the changes above.

**The checker gained less than hoped.** Packing each record's writes together and searching holders by bisection took it from 127 to 107 CPU seconds on a busy machine.
It is still one thread.

**Starting 10,000 devices.** Each keeper and vehicle merged all the existing records for itself, and stored every other holder's receipt.
They now share one starting image, as shelters did, and receipts stay in their districts. The fleet starts in 26 s.
It had 37 GB by hour 50 of 384, where the run was stopped. About two fifths of the growth then was in notices, and little was in indexes,
so one table of updates for all shelters was not built.

**One shelter under the full load.** `floodline-lab intake` makes the other districts' editions directly. Its first run reached day 3.
These figures are from development builds on a machine with three times as many busy threads as cores.

| day | updates | shelter's memory | search p50 and p99 | handheld's metadata | handheld's memory |
| --- | --- | --- | --- | --- | --- |
| 0 | 2 million | 282 MB | 15 and 38 ms | 0.00 MB | 58 MB |
| 2 | 4 million | 657 MB | 31 and 43 ms | 0.36 MB | 53 MB |
| 3 | 5 million | 810 MB | 88 and 172 ms | 0.64 MB | 57 MB |

The handheld's certificates take another 4.4 MB. Two thirds of the shelter's time went to its desk, which pages through the records for its standing searches.

## The CPU and memory for each update

After those changes `basin` took 11,000 CPU seconds and 36 GB, its check never finished, and nothing larger ran. We sampled stacks for both CPU and live memory.
The machine had three to five times as many busy threads as cores, so most changes were not timed alone. **A share below is what the cause had before its change**, which
is the most that the change can have gained. The digests of 72 hostile worlds were the same after the changes marked "same".

| run | share | cause | change | digests |
| --- | --- | --- | --- | --- |
| Two districts of `province-light` | 63% of memory, 12% of CPU | Each device kept each receipt as two trees, and decoded it twice | Flat sorted runs, which copies share. Simulated devices share each notice and its decoding | same |
| The same | 7% of CPU | A bundle's standing looked up all 150 holders | It stops at three sites, and a census resumes each search where the last ended | same |
| `province-light`, first hour | 4% of CPU | A certificate was found in a tree of the whole fleet | Founders are found by index | same |
| The same | 15% of memory | A log's items, each with a tree for a vector of one entry | Vectors are pages that copies share. The memory did not fall: the items themselves take most of it | same |
| `province-light` | 6% of CPU | Folding one check-in decoded and encoded the whole roster | Only the fields that the updates can touch are decoded | same |
| The same | 4 to 7% of CPU | An offer to a handheld hub asked every receipt about every bundle | It asks only the receipts of the sites beyond that hub | same |
| The same | 42% of memory | Simulated disks: half-empty tree nodes, and an allocation for each value | Pages with no slack, and short values in their rows | model test |
| The same, closing searches | 60% of CPU | A phone scored thousands of cached names in full | Each distinct part of a name is weighed once, for an upper bound | model test |
| 30,000 devices | 9% of CPU | A JSON parser found each name four times | Plain values are split at their quotes | unit test |
| Four of the slowest stories | 29 to 75% of CPU | A stream with few but bulky updates decoded all its earlier deltas for each new one | The model is kept once the deltas pass 16 KB | not compared |
| The same, afterwards | 68 to 88% of CPU | Sealing coded up to 4 MB of bulky entries for each 64 KB segment | It codes a few first. In a release build, two of the stories fell from 38 CPU seconds to 20, and from over 100 to 70. The other two gained a tenth | bulky segments end elsewhere |
| `check` of two districts | 48% of CPU | A list of holders for each write, updated for each row on each disk | Holders are kept for each row. With snapshots of pasts, 33 CPU seconds became 12, with the same count of cases in every clause | |

**Wrong guesses.** We expected indexes to fill the memory of `province-light`, and receipts did. We blamed a new thread for each spell when split runs took half as much
memory again as they had allocated. With threads reused, the ratio was still 1.45, and each host of `province-light` had 17 GB after a minute in place of 11.
That build had other changes too, but each of its 860 idle threads keeps a heap of its own, so we went back to new threads.

**No shared index was built.** It would spare only the 1,600 shelters, and 4,400 handheld hubs and keepers index every update too. So every device of every run has its real index.

**What is left is flat.** In a valley, matching sightings to reports takes up to 29%, and other name searches 12%. In the full province, indexing editions takes about
40% and matching 12 to 17%. Each tidying still walks all of a device's bundles, which with the scrub is a fifth of `province-light` once the writes have arrived.

**The checker's sample is larger again.** Every camp has a lookout, handhelds search again at the end, and the number of shelters no longer limits the writes that are followed.
The memory for search hits does: at most about 24 million are kept.

**A sample can raise a false alarm.** The first `province-light` broke `OwnWrites` 8 times, each by a phone that had changed district and waited for a copy of a record that it had edited.
A copy is due only once the shelter has the phone's whole past, and the checker saw a sixth of that past. We took a history of two districts that passes in full, and sampled it
in six ways: two samples broke the same rule. We first loosened the rule for samples, which was a mistake. [The sample now keeps the past that the rule needs](checker-reviews.md#replacing-the-rule-that-the-sixteenth-review-found-weaker).

## Two questions for more machines

Do 2,000 camps keep every promise, and how late are their sightings? On a 32-core machine that other work shared, `province-light` got two cores,
had 21 GB, and was still in its first simulated hour after two minutes. The smallest split that leaves room is four machines of 8 cores and 32 GB.

The second question is the same for 30,000 devices and two days at a million updates a day. Its 6,000 indexes each take in 2 million updates. At the 50 to 90 bytes
for each that `province-light` suggested, and with the phones' caps, that is 450 to 600 GB, so it takes 24 such machines.

Both estimates of memory were low. The machines of both runs filled up, and were given swap files. The larger run used only a third of its cores, because one pass can bring
half a million updates to three indexes, on one thread, while the rest of that vehicle's route waits.

## Carrying all 21 days

The figures of the full run are in [docs/scale.md](../docs/scale.md).

**The limit.** By estimate, 8.5 million mentions need about 100 MB of postings in memory, and a common name's million postings can be scanned in a few
milliseconds. So the name index kept its layout. Twenty districts' coder models are allowed 384 MB, and are the largest part of a shelter's memory.

Two guesses above were wrong.

- **The standing searches were not what took the CPU.** After each start the desk lists its own camp's records, and it skipped a foreign device only after a whole page of that device's
  records. Few devices have so many, so it read nearly everything. The index now seeks past foreign devices.
- **Certificates were not most of the handheld's memory.** Under heaptrack, 12.6 MB of a 26.8 MB heap was the lab's own doing: a driven process holds its unsynced writes in memory, so that a kill is a power cut.
  Without that the heap peaked at 18.6 MB: certificates 5.5, postings 2.6, the list of rows to trim 2.6, one decoded edition 3.3, and a batch of deletions 1.1. The program's pages were 23 MB more.
  Dropping the certificates' signatures would save 2 MB, and was not done. With `--profile handheld` the peak was 38.5 MB after 400,000 records, in a run whose shelter was of a different commit from the lab and stalled.

| change, at 2 million records on the busy computer | CPU after a start | a search | the find page | a person's page | by description |
| --- | --- | --- | --- | --- | --- |
| Before | 205 s | | | | |
| Seeking past foreign devices, and building the catalogue too | 110 s | 12.7 ms | 36.9 ms | 64.7 ms | 124 ms |
| The five below, together | 65 s | 8.2 ms | 21.2 ms | 26.5 ms | 35 ms |

The five were not timed one by one. Their shares of the profiles before were:

| share | cause | change |
| --- | --- | --- |
| 20 to 41% of intake and of building the catalogue | glibc's allocator | A shelter uses mimalloc. Its peak after a start rose from 371 to 424 MB |
| Half of the name index's time | Scoring every posting of a common word | One that shares no other word is scored only if it can reach the shortlist |
| 14 to 17% | Saving the device's past, and dating the news, for each record shown | Once for each reply |
| Not measured | A person's page read up to 32,000 near misses | Past the best 250 it reads only exact namesakes, which can change the suggestions for a very common name |
| Not measured | A search by description made 200 reads in turn, each with a sync | They share two syncs |

**Cores.** The half of a search that needs only memory now runs on other threads first. Sharing the replica or SQLite would have broken the rule that nothing is shown before a sync.
On an idle computer, 16 clients on 4 cores went from 122 and 156 searches a second to between 478 and 520. Pages gain only twofold, probably because their records are still read on the replica's thread.

**A pass.** An edition was coded three times in one step. That work now goes to another thread. On an idle computer, the p99 of search, read and write during a pass fell from 71 to 76, 69 to 83 and 60 to 62 ms,
to 30 to 31, 21 to 35 and 28 to 32 ms, in two runs each. A third run of each gave no result within its time limit. We kept the last decoding, although the first has the same updates, because an edition's signatures cover only its stored bytes.

**A hub that fails.** We expected to shorten the election. But a frozen hub already cost only 8 s, and 9 s with 60 phones. The slow case, at 28 s, was a hub whose replica hung while its beacon went on.
Members cannot tell that from a crowded radio, so the hub now withdraws its own beacon. The first watchdog timed only turns that had begun, and missed a thread that stopped between two.

## The largest runs

`province-light` finished twice, in 31 and 26 minutes, with a find p95 of 1.002 times the limit. The second run passed `check`, with the looser rule for samples. We did not keep its files, so only the first was scored independently.
The run of 30,005 devices was stopped at hour 211 of 384, after 84 minutes, 284,000 CPU seconds and 574 GB, so it has no result. By then, comparing repeated updates took two thirds of its CPU. [They came from posted phones](repeats.md).

## The question for the next large run

With the comparison of repeats made cheap, do 30,005 devices find and open every sighting, how late, and does `check` pass? One machine cannot say, since the stopped run had 574 GB of heap.
Its processes took 1.45 times their heap, and swapped. So the smallest cluster that holds it has about 900 GB, which with uneven shares is 32 machines of 8 cores and 32 GB.
A model of the run's contacts says that more would not be faster: the longest chain of dependent passes takes 86% of the time on 24 machines, and dealing camps out differently changes nothing.
Five more such machines play `province-light` meanwhile, to ask whether its 8 complaints stand once the sample keeps each moving phone's whole past.

Does `basin-1000` keep its promises on real processes? Eight of its 168 hours of writes took 8 minutes on a shared machine of 32 cores, with 35 GB resident and 5.8 GB of disk.
The whole run would take hours there, and about 50 GB of disk. `valley-1000`, which has fewer devices that keep a log, took 16 minutes on 10 machines, so this gets 12.

## What limited the large run

**The model was wrong, and so was the guess that comparing repeats had set the pace.** With that made cheap, and 32 machines in place of 24, the run went no faster: hour 91 took 24 minutes. At times only 31 of its 256 cores were busy.
The model had charged only for indexing. But each of the four trunk trucks makes 580 passes, each of which waits for the one before. A trunk pass can carry 45 MB, and pushed bodies kept those passes busy.
The truck and the town were on different hosts, so one pass took thousands of round trips of about 2 ms, and each host checked the same bodies for itself. That came to about 20 seconds a pass, so we stopped that run.

The trunk trucks and their 20 towns now share a host, which has nothing else, and simulated devices check each pushed body's proof once between them.

| attempt | machines | hour 67 | later |
| --- | --- | --- | --- |
| Towns with their districts, slow comparison | 24 | 10 minutes | Hour 148 after about 52 minutes |
| The same, with the cheap comparison | 32 | 10 to 14 minutes | Stopped at hour 91, after 24 minutes |
| The trunk road on one host | 36 | 5 minutes | Hour 148 after 17 minutes. A machine was then lost, which ends a split run |

The last row also has cheaper matching, tidying and storing of pushed bodies, which were not timed apart from it.

The next attempt, at `ba4e87d`, ended in 28 minutes on 36 machines, with 223,000 CPU seconds and up to 25 GB on each. Its check took under 4 minutes. [The results](../docs/results.md) have its figures.
In one profile of the trunk road's host near hour 140, comparing repeats took 1.3% of the CPU, and negotiating pushes a third.
