# Where bodies go, and whether the score earns its place

## The problem

Bodies are 30 MB a day, or 250 MB with `--whole`, and cannot all go everywhere. Each must reach three shelters in different camps, every record must
end up whole at three, and any shelter must be able to get one within the time that it would take to ask the writer.

## Homes, or any three shelters

**Fixed homes** for each record, as the starting design has, make "whole at three" easy. But vehicles call at camps in no fixed order, so reaching three
*given* shelters takes several days or many copies. Homes would have to be chosen before there are any scores, and an edit from another camp has different homes from the rest of its parcel.

**Any three (chosen).** A parcel is not addressed, and is lasting at the first three sites that it reaches. The catch is that a record's bodies come from
several updates, which would rest at different shelters. So bodies go in two lanes. Creates' bodies stay at about three. Edits' bodies
go on spreading to every shelter with whatever room is left, so whoever has the create has the record whole.

In ordinary traffic edits' bodies are a few percent, and that is nearly free. **With `--whole` it is the wrong choice.** Every update is lasting within 219 hours, but the
spreading has moved 37 GB and is still not done after 720: `check` found 52 of 3,691 sampled records not yet whole at three shelters. Fetching such a record still works.
The better design for that traffic is for the holders of a create to send for just the bodies that are still current. It is not built.

## The score against other policies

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

**The score earns its place only narrowly here.** Against flooding and random carriers it saves 28% of the bytes, at the price of 2 to 4 hours, and under strain it protects custody and
handhelds' disks. Against spraying it is a tie: 2% better by when the writer hears, 1.5% worse by when the body arrives. In this valley every vehicle reaches several shelters, so there is
little to choose between them, and what limits `--whole` is the passes out of big camps, whoever carries. Where carriers differ it does more: in
`walkers`, it is what picks the two responders who walk out of a camp that no vehicle serves.

## Two things that mattered more than the policy

**Asks go ahead of summaries.** At first an ask and its answer waited for a pass's summaries, and so missed any pass that was full. With that changed, and resting parcels passed on
sooner, the p95 open ratio on `valley` went from 0.98 to 0.81. The two were not measured apart.

**A handheld hub must keep its slices.** The benchmark's probes are all in hours 12 to 36, and scored 1.000. Our own samples over all 96 hours scored 1.01 to 1.02, and we took that for full
passes. It was not: the late pairs began in camps with no laptop, at passes that were a quarter full. A hub that was short of room had dropped old slices first, since they were safe elsewhere. A truck that lacked one of them
could then be given nothing that came after it. Now the index goes first. With probes drawn from hours 48 to 96 of `valley-1000`, the pairs found late fell from 480 of 24,040 to 19, and far custody from 1.25 to 1.02.
