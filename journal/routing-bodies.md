# Where bodies go, and whether the score earns its place

This is about parcels, which have no destination. [Bodies that have one](pushing-bodies.md) gain far more from a score.

## The problem

Bodies are 30 MB a day, or 250 MB with `--whole`, and cannot all go everywhere. Each must reach three shelters in different camps, every record must
end up whole at three, and any shelter must be able to get one within the time that it would take to ask the writer.

## Homes, or any three shelters

**Fixed homes** for each record, as the starting design has, make "whole at three" easy. But vehicles call at camps in no fixed order, so reaching three
*given* shelters takes several days or many copies. Homes would have to be chosen before there are any scores, and an edit from another camp has different homes from the rest of its parcel.

**Any three (chosen).** A parcel is not addressed, and is lasting at the first three sites that it reaches. The catch is that a record's bodies come from
several updates, which would rest at different shelters. So bodies go in two lanes. Creates' bodies stay at about three. Edits' bodies
go on spreading to every shelter with whatever room is left, so whoever has the create has the record whole.

In ordinary traffic edits' bodies are a few percent, and that is nearly free. With `--whole` it was not: every shelter had to take in a gigabyte, and after 1,440 hours
6 of 3,691 sampled records were still not whole at three. But nine in ten of those bodies are soon replaced. The options, of which only the last was built:

- **The holders of a create send for what is current.** By our estimate that is 40,000 asks or more, in notices that flood, with a round trip of two days for each batch.
- **Give each camp fixed homes.** Edits from other camps still have to be gathered, and lasting is slower for everything.
- **Spread all but one of a record's current bodies.** It would move less still. But two shelters that are cut off from each other could each leave out a different one, and something would have to notice.
- **Spread a parcel's remains (chosen).** A light parcel of edits spreads as before. A heavy one stays at its three shelters and rests: not at all where there is little to spread, and up to 72 hours where there is much. Then one of them signs its *remains*, the bodies that
  are still current, and those spread. They are a third lane, so receipts, offers and pieces serve them as they are. They are spare copies, and custody never rests on them.

| `valley-1000 --whole`, seed 1, `sim` | bodies moved | records not whole at three, of 3,691 |
| --- | --- | --- |
| Every edit's body, 720 hours | 33.6 GB, unfinished | 52 |
| Remains, 400 hours | 17.3 GB, unfinished | 9 |
| Remains, 720 hours | 19.5 GB | 0, and `check` passes |

## The score against other policies, at first

`floodline-lab sim SCENARIO --policy NAME`, `valley-1000`, seed 1, commit `5ef6dcb`, one run each. The simulator is deterministic. Summaries flood under all four, so the time to find is the same:
1.000 at p95, and 1.013 with `--whole`.

| ordinary traffic | **score** | flood | random | spray |
| --- | --- | --- | --- | --- |
| A body at 3 shelters, p95 | 28.0 h | 24.2 h | 25.6 h | 26.6 h |
| The writer told "lasting", p95 | 52.8 h | 48.3 h | 49.4 h | 52.5 h |
| Open, p95 ratio | 0.83 | 0.76 | 0.76 | 0.81 |
| Bytes of bodies | 2,241 MB | 3,113 MB | 3,076 MB | 2,290 MB |
| Refused carries | 0 | 0 | 0 | 0 |

| `--whole --hours 720` | **score** | flood | random | spray |
| --- | --- | --- | --- | --- |
| A body at 3 shelters, p95 | 139.0 h | 140.9 h | 142.9 h | 137.0 h |
| The writer told "lasting", p95 | 163.7 h | 167.1 h | 169.5 h | 166.8 h |
| Custody away from a shelter, p95 ratio | 1.06 | 1.23 | 1.25 | 1.06 |
| Open, p95 ratio | 0.92 | 0.90 | 0.90 | 0.90 |
| Bytes of bodies | 33.6 GB | 34.2 GB | 33.1 GB | 33.8 GB |
| Refused carries | 383 | not noted | 122,837 | 3 |

**The score earned its place only narrowly.** Against flooding and random carriers it saves 28% of the bytes, at the price of 2 to 4 hours, and under strain it protects custody and
handhelds' disks. Against spraying it is a tie: 2% better by when the writer hears, 1.5% worse by when the body arrives. In this valley every vehicle reaches several shelters, so there is
little to choose between them. Where carriers differ it does more: in
`walkers`, it is what picks the two responders who walk out of a camp that no vehicle serves.

## What limits the time to lasting

We guessed that it was the passes out of big camps. To try more ideas than ten-minute runs allow, we wrote a throwaway model of parcels, late receipts and the benchmark's contacts. It put the old policies
within 0.6 hours of the simulator in ordinary traffic, and about 20 hours too early on `--whole`, so it is good for comparisons only. These are its p95 hours until a body is at three shelters, on `--whole`:

| | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| The old score | 121 | 162 | |
| The old spray | 116 | 161 | 142 |
| Only the pass out of the writer's camp is limited | 36 | 73 | 60 |
| **One carrier is charged, and age makes up for urgency** | 100 | 140 | 118 |
| The same, with first copies always ahead of deliveries | 111 | 158 | 125 |
| The same, with spare copies chosen by spraying; at random; by the score | 101; 102; 102 | 141; 143; 141 | 118; 119; 119 |
| A score that knows each carrier's backlog and the room in its passes, its weights searched for | | 139 | 117 |
| That, knowing the carrier's next two days | | 135 | 113 |
| The youngest parcels for the worst carriers | 101 | 139 | 121 |
| A carrier hands its charge to any shelter that would do better | 103 | 153 | 124 |

The guess was wrong. Summaries take half of all the air while people write, and nearly all of it at camps that are passed twice a day. What is short is room to *deliver*, and it was being spent
on fourth and fifth copies, by carriers that would not hear of the third for a day. So:

- **The first carrier is charged** with the parcel, and other copies *race* it with what room is left. The score charges a later carrier too if it is worth three times as much.
- **Offers are ranked by age times urgency**, across both directions of a pass. Holders add the age up, so no clocks need agree. Every policy has this.
- **An edit names what it replaces by how far back that is** in the same slice. Every policy has this too.

It has a price: a backlogged camp's first copies now take turns with old deliveries. In the model, the p95 time out of the camp rises from 27 hours to between 33 and 44.

In the simulator, on the same passes as the table above, one run each:

| `--whole --hours 720` | the old score | **score** | spray |
| --- | --- | --- | --- |
| A body at 3 shelters, p50 and p95 | p95 139.0 h | 56.1 h, 121.9 h | 61.0 h, 128.8 h |
| The writer told "lasting", p50 and p95 | p95 163.7 h | 74.0 h, 142.9 h | 75.8 h, 148.4 h |
| A body out of its camp, p95 | not noted | 59.3 h | 59.6 h |
| Custody away from a shelter, p95 ratio | 1.06 | 1.08 | 1.08 |
| Find and open, p95 ratios | 1.013, 0.92 | 1.018, 0.89 | 1.021, 0.90 |
| Refused carries | 383 | 411 | 626 |

The spray's run was cut at 280 hours, when 1,800 of 1.2 million writers had yet to be told. So the score is 13% sooner than it was, and 4 to 5% ahead of spraying. Ordinary traffic is much as before:
27.4 hours to three shelters, 53.8 until the writer is told, open at 0.81, and 2,331 MB of bodies.

**By the model, what wins is the charge, and not the numbers in the score.** A camp meets one vehicle at a time and can hardly afford to refuse it, so there is little to choose. In the model no use of scores gained more than 1% on a spray that charges its first
carrier, and knowing the future gained 4%. `--policy charge` is that spray, so that the simulator can show the same. `spray`, `random` and `flood` treat all their copies alike, as they do in the literature.

### On the final protocol

All at `43e5b8c`, on one schedule of passes, one run each. Each `--whole` run passes `check`.

| `--whole --hours 720` | **score** | charge | spray | random |
| --- | --- | --- | --- | --- |
| A body at 3 shelters, p50 and p95 | 60.4 h, 129.7 h | 59.3 h, 132.1 h | 66.6 h, 131.9 h | 67.6 h, 134.9 h |
| The writer told "lasting", p50 and p95 | 79.7 h, 151.1 h | 76.4 h, 152.0 h | 83.2 h, 154.9 h | 84.4 h, 155.6 h |
| Find, open and far custody, p95 ratios | 1.025, 0.92, 1.22 | 1.024, 0.93, 1.26 | 1.024, 0.92, 1.26 | 1.026, 0.91, 1.26 |
| Bytes of bodies | 20.2 GB | 20.0 GB | 20.1 GB | 20.5 GB |
| Refused carries | 1,024 | 681 | 1,393 | 842 |

| ordinary traffic | **score** | charge | spray | random | flood |
| --- | --- | --- | --- | --- | --- |
| A body at 3 shelters, p95 | 27.4 h | 25.5 h | 25.7 h | 25.2 h | 24.6 h |
| The writer told "lasting", p95 | 53.3 h | 51.2 h | 51.9 h | 48.4 h | 47.8 h |
| Open, p95 ratio | 0.81 | 0.79 | 0.79 | 0.76 | 0.76 |
| Bytes of bodies | 2,362 MB | 2,413 MB | 2,417 MB | 3,313 MB | 3,336 MB |

On `--whole` the score is ahead of spraying by 2% and of random carriers by 3 to 4%, and it ties with `charge`, as the model said. In ordinary traffic it is the slowest by 2 to 5 hours, for 2% fewer bytes than spraying.
These are also worse than the run above, by 8 hours to three shelters, and far custody is 1.22 where it was 1.08. Several changes came between the two, and we did not find which one it was.

## Two things that mattered more than the policy

**Asks go ahead of summaries.** At first an ask and its answer waited for a pass's summaries, and so missed any pass that was full. With that changed, and resting parcels passed on
sooner, the p95 open ratio on `valley` went from 0.98 to 0.81. The two were not measured apart.

**A handheld hub must keep its slices.** The benchmark's probes are all in hours 12 to 36, and scored 1.000. Our own samples over all 96 hours scored 1.01 to 1.02, and we took that for full
passes. It was not: the late pairs began in camps with no laptop, at passes that were a quarter full. A hub that was short of room had dropped old slices first, since they were safe elsewhere. A truck that lacked one of them
could then be given nothing that came after it. Now the index goes first. With probes drawn from hours 48 to 96 of `valley-1000`, the pairs found late fell from 480 of 24,040 to 19, and far custody from 1.25 to 1.02.
