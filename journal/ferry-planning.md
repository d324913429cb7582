# Planning ferries

## The problem

The protocol delivers news about as soon as the vehicles allow, and that is 52 to 67 hours at the 95th percentile in a valley of 44 camps. Only different routes can cut it.
The plan to beat is one drone on a 2-opt tour of every camp, flown as often as the budget allows.

Unless stated, the figures are the p95 of the physical limit, in hours, over 600 probes (300 on `fork`) written from hour 84 to 300, with 30,000 updates a day.
The plan is made at hour 72 from what one shelter has heard. The budget is a share of the kilometres that the fleet already travels. The machine had 32 cores and was shared and busy.

## Results

These are of the first version, and [the manual](../docs/ferries.md#measurements) has the current ones. They are from `floodline-lab plan` on `valley-1000`. Each plan flew fewer kilometres in all than the tour.

| seed | no ferry (forecast) | budget | tour | plan (forecast) | plan / tour |
| --- | --- | --- | --- | --- | --- |
| 1 | 52.1 (46.9) | 25% | 11.00 | 10.78 (10.7) | 0.980 |
| 2 | 66.8 (67.3) | 25% | 15.19 | 14.16 (14.0) | 0.932 |
| 3 | 62.2 (70.2) | 25% | 13.85 | 12.79 (12.7) | 0.923 |
| 1 | | 10% | 25.07 | 22.34 (21.0) | 0.891 |
| 2 | | 10% | 33.34 | 28.32 (27.0) | 0.849 |
| 3 | | 10% | 31.17 | 28.50 (28.2) | 0.914 |

The same on `fork`:

| seed | no ferry (forecast) | budget | tour | plan (forecast) | plan / tour |
| --- | --- | --- | --- | --- | --- |
| 1 | 82.0 (87.9) | 25% | 20.62 | 19.24 (19.7) | 0.933 |
| 2 | 82.1 (79.4) | 25% | 18.42 | 16.99 (17.1) | 0.922 |
| 3 | 107.9 (81.4) | 25% | 21.45 | 18.44 (19.2) | 0.860 |

The valley's seed 1 at 25% was then simulated in full. It found probes at 1.000 of the new limit and passed `check`, and encounter reports took 4.0 of the contacts' 2,356 MB, or 0.17%.
The valley's other plans have not been simulated. Planning for `basin`'s 200 camps, with all their passes known, took 5.2 seconds, and 13.4 of processor time, in the dev profile.

These are the seeds on which the choices below were made. The only other layout that was scored is `basin`, seed 1, with about 200 camps: 30.8 against the tour's 54.8,
mostly because one drone cannot use that budget and the plan uses four.

In one run of the demonstration, on real processes, the forecast was 4 h 52 before and 2 h 09 after, and the measured waits were 4 h 55 and 2 h 11.

## The forecast

The experiments in this and the next two sections gave the planner the passes that could have reached the shelter, without simulating the gossip.

News waits longer than `w` exactly when the shelter's latest news from that camp is older than `w`. So one sweep over the passes with 16-bit vector clocks gives the share of late news,
and that is cheap enough to be the search's objective. The hard part was guessing the other vehicles' future from about six known passes each.

| model of the other vehicles | forecast with no ferry, against 52, 67, 62 | plan / tour at 25% | at 10% |
| --- | --- | --- | --- |
| Each repeats its passes in order, at its mean gap | 38, 51, 65 | 0.977 | 0.976 |
| Its camps are shuffled in each round, and the idle time before its first pass counts (chosen) | 47, 67, 70 | 0.936 | 0.912 |
| The same, with the rate estimated from one pass fewer | 54, 83, 87 | 0.945 | 0.934 |
| For comparison: all 14 days of real passes, each vehicle shifted at random | 58, 72, 64 | 0.943 | 0.936 |

The first guess was wrong in a costly way. It made vehicles look busy and dependable, so the search dropped camps, and one plan was worse than the tour. The two corrections were not measured apart.
A vehicle that has repeated its route is still replayed in order.

Of another district only the number of passes a day is known. With assumed vehicles that each serve the 5 nearest camps, the forecast with no ferry on `fork` was 156, 119 and 155 hours,
against a true 82, 82 and 108. With 10 camps it was 104, 97 and 103, and with the whole district, which is simplest and was chosen, 84, 78 and 84.

## The search

No routing crate was tried. Routing solvers minimise a sum over legs, and this objective is a percentile over pairs of camps that depends on other vehicles. The starting tours need only 40 lines of iterated 2-opt.
Simulated annealing then adds, drops and moves stops, from four families of layouts, one to a thread.

| family | forecast, valley seed 1 at 10% | at 25% | `fork` seed 1 at 25% |
| --- | --- | --- | --- |
| One round at a steady pace | 23.5 | 10.8 | 19.9 |
| A sortie at full speed and then a rest, in either direction | 20.7, 20.8 | 10.8, 10.8 | 19.9, 19.9 |
| Several drones, on sectors or going opposite ways | 25.4 | 12.8 | 23.8 |

On a small budget the best plan is often a sortie that calls at a third of the camps twice, so that it delivers on the way back what it collected on the way out. A temperature from a quarter to three times the first one tried,
and a future half as long, each changed the mean ratio by less than 0.015.

## Why `fork` gains 9% and not 15%

The target on `fork`, four districts at 25%, was 15% better than the tour. It is missed: the mean ratio was 0.90 to 0.92 under every setting.
With every real pass known and ten times the search, it was 0.927, 0.912 and 0.881, and all four families ended within 3% of each other. So neither missing knowledge nor a short search is the cause.

This argument suggests why, though it is not a proof. If each camp is visited once in a period `P`, news waits from 0 to `P` to be collected. The rides from one camp to another and back add up to at least `P`,
however many drones there are. With evenly spaced visits, the p95 of the wait plus the ride is `1.68 P`. The budget fixes `P` in proportion to the length of the round, so the gain must come from a shorter round.
The percentile lets a plan drop only three or four of the 40 camps, and the plans' p95 is already 1.62 to 1.73 periods. At a 10% budget the existing vehicles matter more, and the plan beats the tour by 18%.

## Gossiping the encounters

Signed notices, as on the board, were rejected by arithmetic and not built. A pass takes 3 to 8 bytes and a signature 64, and a contact carries news from dozens of authors, so signatures alone would take about 2 KB a pass.
Signatures are therefore [rationed](bugs/any-device-makes-up-passes.md), and nothing that is promised rests on reports. A token bucket enforces their share of the bytes. Positions are rare and cannot be recomputed, so they are signed notices.

The first bucket let a device open with its list of versions whenever it had any credit. In the demonstration, where little is written, trucks spent everything on lists, and were last seen 7 to 11 hours ago
although one passed every 2 hours. A device now saves up three times its list, sends its own report first, and earns at least 40 bytes a contact. It was 64 at first, but reports then took 150 of the 734 bytes of a pass with nothing new.
