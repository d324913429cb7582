# First copies of addenda, and fewer asks

[The patch](addenda-first-copies.patch) builds on [addenda](../addenda.md), and is not applied. With it, the story `answers-meet-head-on` ends with 14 of its 160 records not whole at three shelters.
We suspect step 2 below, since that story needs 80 records completed by asks in ten days, but did not confirm that. The limit on asks should probably grow as answers arrive.

We traced every message of `fork --untidy --seed 73`, without its reads and searches, with cores, and charged each to its link.

**What goes ahead of summaries is small.** Of the 204 MB that crossed before hour 200 while summaries were left, 190 were summaries. Asks took 4.7 MB, `Join` 2.0, reports of encounters 1.9, bundles that lacked custody 1.3 and pushes 1.0.
Receipts took under 0.1. Nearly all of the lab's 65 MB of "receipts" were shelters' asks (54 MB), whose answers took 92 MB more, for texts whose addenda were only waiting.

**One road is too small for 336 hours.** The vehicles of the district `v0` move 14.7 MB at its border camp in the whole run. Summaries took 7.8 of that, pushes 1.6 and asks 1.2. About 5 MB of notes must cross there, at 425 bytes each with their proofs,
and the last need two more days to reach their shelters. With no push, no ask and no second copy, 4.9 MB would be free by hour 285. So `WholeAtThree` cannot be expected at hour 336 until summaries or notes are smaller.

The changes were measured on a lighter run, which that road has room for: `fork --untidy --seed 73 --handhelds 16 --records 1500 --updates-per-day 20000 --pass-kbps 80 --probes 60`, without reads or searches. Each column is one run.

| | before | steps 1 to 3 | and step 4 | the same, for 576 hours |
| --- | --- | --- | --- | --- |
| Records not whole at three shelters, of 5,490 | 621 | 425 | 339 | 7 |
| Notices, MB | 30.9 | 17.2 | 17.0 | 22.2 |
| Bookkeeping, MB | 36.4 | 29.0 | 29.5 | 43.7 |
| All contacts, MB | 572 | 484 | 492 | 582 |
| Bytes for each flooded update | 34.6 | 30.9 | 30.9 | 35.4 |
| Hours late to find a name with no laptop, p95 | 21.0 | 21.0 | 21.0 | 21.0 |

1. **First copies go first.** A second copy for a carrier that is no nearer ranks below bundles that spread. By itself this gained nothing on the full scenario (1,088 records for 1,095), where few addenda got a turn at all.
2. **Few asks while addenda may be late.** A shelter asks for 16 records at a time for ten days, and addenda last 20 days, where it was 10.
3. **A stray first text goes home.** The six shelters that change district hold first texts that addenda never reach. Each now sends such a text to its district, where every shelter has the notes. That is one text against two or three, and needs no round trip.
4. **Routes follow their next hop.** A camp that is listed in the wrong district advertises it for a day. Its neighbours then kept that route for 300 hours, since an entry worsens by only 0.15 hours an hour, and addenda circled among four devices.
   A district's entry is now replaced by the latest word of the peer that it was learnt from.

Steps 2 and 3 were not measured apart, and steps 2 to 4 were not run at full size. The last 7 records were not traced.
