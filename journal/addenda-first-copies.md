# First copies of addenda, and fewer asks

This builds on [addenda](addenda.md). With them, `fork --untidy` still ended with a quarter of its records not whole at three shelters.

## The trace

We traced every message of `fork --untidy --seed 73`, without its reads and searches, with cores, and charged each to its link.

**What goes ahead of summaries is small.** Of the 204 MB that crossed before hour 200 while summaries were left, 190 were summaries. Asks took 4.7 MB, `Join` 2.0, reports of encounters 1.9, bundles that lacked custody 1.3 and pushes 1.0.
Receipts took under 0.1. Nearly all of the lab's 65 MB of "receipts" were shelters' asks (54 MB), whose answers took 92 MB more, for texts whose addenda were only waiting.

**One road is too small for 336 hours.** The vehicles of the district `v0` move 14.7 MB at its border camp in the whole run. Summaries took 7.8 of that, pushes 1.6 and asks 1.2. About 5 MB of notes must cross there, at 425 bytes each with their proofs,
and the last need two more days to reach their shelters. With no push, no ask and no second copy, 4.9 MB would be free by hour 285. So `WholeAtThree` could not be expected at hour 336 until summaries or notes were smaller.

## The first four steps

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

Steps 2 and 3 were not measured apart. The last 7 records were not traced.

**Step 2 was wrong as it first stood.** With a fixed 16, the story `answers-meet-head-on` ended with 14 of its 160 records not whole. Its addenda are too large for the phones on the road, so asks are all that it has.
The limit now grows by one for each answer, and each addendum that comes halves that growth, as in TCP's slow start. Answers rank last, so they come only where there is room for more.

## At full size

5. **A posted phone leaves no route**, and
6. **a far camp gives a copy to its other vehicles.** [The bug](bugs/foreign-edit-is-never-whole-in-a-tidy-run.md) describes both.

Each figure is one simulated run, with the primed coder. Steps 1 to 4 are measured together with the growing limit.

| | before | steps 1 to 4 | and step 5 |
| --- | --- | --- | --- |
| `fork --untidy`, seed 73: not whole, of 4,624 | 1,010 | 691 | 773 |
| Notices, MB | 63 | 22 | 23 |
| Bytes for each flooded update | 18.7 | 15.1 | 15.1 |
| Seed 1: not whole, of 4,665 | 1,228 | 1,105 | 1,127 |
| Notices, MB | 59 | 32 | 31 |
| Bytes for each flooded update | 18.5 | 15.8 | 15.7 |
| `fork`, seed 3: ratio to open a probe, p95 | 0.96 | 0.96 | 0.90 |
| `basin`: pushed, MB | 1,005 | not run | 834 |

The hours late to find a name moved by less than 0.3 in all of these. Step 5 cost the untidy runs some records, and we did not trace why.
With step 6, and other changes to placing writes, seed 73 ended with 723 records not whole, and seed 1 with 1,116.

## Whether 336 hours are enough

With steps 1 to 4, `fork --untidy --seed 73 --hours 672` passes every clause. Its writes and passes are drawn afresh, so it is not the shorter run continued.

All that enters or leaves a district of these runs passes one camp. This table counts the passes of the district's own vehicles there, for the district that has the least room for its notes.
A note is 425 bytes with its proof, as traced above, and each of the 204,000 updates costs what the run measured for a flooded one.

| | seed 1, district `v1` | seed 73, district `v0` |
| --- | --- | --- |
| Passes in 336 hours, and their room | 32, 12.0 MB | 40, 15.0 MB |
| Used, before these steps | 11.2 MB | 14.0 MB |
| Notes that must cross | 11,558, 4.9 MB | 11,419, 4.9 MB |
| Updates, if each crossed once | 3.2 MB | 3.1 MB |

So those passes are full, but **the count does not show that no design could finish by hour 336**: one copy of everything would take two thirds of the room in seed 1, and half in seed 73.
The rest goes on the copies that each of several vehicles takes of the same incoming summaries and notes, on pushes, and on the border camp's own bundles. The next step is for that camp to give each incoming load to one vehicle until all have had a first copy, as it does now only for addenda.
