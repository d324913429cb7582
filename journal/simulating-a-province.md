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

**One shelter under the full load.** `floodline-lab intake` makes the other districts' editions directly. It has not yet been run for all 21 days.
These figures are from development builds on a machine with three times as many busy threads as cores.

| day | updates | shelter's memory | search p50 and p99 | handheld's metadata | handheld's memory |
| --- | --- | --- | --- | --- | --- |
| 0 | 2 million | 282 MB | 15 and 38 ms | 0.00 MB | 58 MB |
| 2 | 4 million | 657 MB | 31 and 43 ms | 0.36 MB | 53 MB |
| 3 | 5 million | 810 MB | 88 and 172 ms | 0.64 MB | 57 MB |

The handheld's certificates take another 4.4 MB. Two thirds of the shelter's time went to its desk, which pages through the records for its standing searches.

## A question for more machines

Do 2,000 camps keep every promise, and how late are their sightings? On the 32-core machine that all other work shares, `province-light` got two cores,
had 21 GB, and was still in its first simulated hour after 150 seconds. Two of its twenty districts take 900 CPU seconds, so the whole needs at least 15,000, and
perhaps more than 64 GB. The smallest split that leaves room is four machines of 8 cores and 32 GB.

The second question is the same for 30,000 devices and two days at a million updates a day. Its 6,000 indexes each take in 2 million updates. At the 50 to 90 bytes
for each that `province-light` showed, and with the phones' caps, that is 450 to 600 GB, so it takes 24 such machines.
