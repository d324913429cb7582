# Forgetting old writers and old receipts

## The problem

What a handheld keeps about the fleet should stay under 2 MB over 60 days of daily restarts, and level off. With 4,004 handhelds
it was 2.49 MB, and still growing. We blamed incarnations, since every start makes a writer and each log keeps every writer's head.
That was half of it. At day 30 the worst handheld had 1,147 KB:

| what | KB | a day |
| --- | --- | --- |
| Writers' heads, at the floor of its log | 559 | 27 |
| Receipts: shelters' 226, trucks' 220, drones' 111 | 557 | 17 |
| Vectors, of 480 streams | 17 | 0.5 |

Scores and records' versions do not grow.

## Writers

A head is kept for one reason: an update can have two places, and must be applied once. A device with an older disk cannot tell that
from a restart, so whatever we do must be safe when two lives of one device go on from the same disk.

| option | why not |
| --- | --- |
| Keep the incarnation after a clean stop, or when the keepers vouch for it | A restored disk stopped cleanly too, and may wake in another camp. Two updates get one id |
| Chain each incarnation to the one before, and fold a chain into one head | Two lives have the same predecessor. Once the chain is folded, a late update of the other branch looks like a repeat, and is dropped |
| Forget writers that are older than some time | A clock would decide what is kept, and a device with a bad one would be doubted for ever |
| Put a generation in the incarnation | It orders lives, but two can still share one. And it makes every id longer |
| Have the sender prove that an update is new | The sender may be a vehicle that has let go of its own floor |
| **Forget, know what has been forgotten, and never guess** | Chosen |

These were weighed on paper. Every way to fold heads must sometimes guess between a repeat and a stranger. But a handheld need not
decide: all that it derives from its log is a cache, and shelters keep every head.

So an update's number now goes on counting from one writer of a device to the next. A handheld keeps the 8 latest writers of each other device,
and for the rest one number, the *horizon*: the highest that a forgotten writer reached. An update above the horizon is judged by the heads, as before.
Of one at or below it the handheld is *unsure*. It stores it and passes it on like any other, gives up its own copy of that record, and is
sent another by a shelter. That takes an update that comes eight lives late, or one written on an old or empty disk before its device had caught up.
The way back is the one that a pocket below the floor already had.

Ids are still made fresh by the random incarnation alone. Numbers only decide how often a handheld is unsure.

`writer-forgotten.story` fails if an unsure update is taken as new, and also if it is taken as a repeat. With one writer remembered and a log of
300 bytes, hostile worlds showed no wrong value, but two pockets that never caught up. So a handheld never forgets its own writers.

## Receipts

A receipt lists the places that its holder has, by range. Bodies go to three shelters out of many, so a shelter's list is full of holes, and it only grows.

| option | why not |
| --- | --- |
| Compress them | A gentler slope is still a slope |
| Let a handheld cut off the part below its floor | The signature is over the whole, and keepers pass receipts to writers as proof. A hash chain allows the cut, but then every copy has a different start, to be spliced at each contact |
| Two notices, one recent and one an archive | The archive changes whenever the line moves, and floods again whole |
| **A volume for each week in which parcels came** | Chosen |

A handheld forgets a volume that speaks only of what is below its floor, and keeps its version so as not to be sent it again. If
something down there turns out not to be settled, it asks for them all back (`receipts-forgotten.story`). The holder's clock only chooses the volume in
which a parcel is listed.

That was not enough, twice. A member that had once been a keeper has a log that stands still, so nothing ever fell below its floor.
And with 4,004 handhelds a log is deeper than we had thought: at day 30 it still touched all five volumes, and the total was 1,096 KB, hardly better than before.
So a vehicle's old volume is also forgotten once three shelters have all that it lists.

## Measured

`floodline-lab age --days 120 --edits 200000`, at `bb7266f`. The two larger runs were stopped early, for want of time. Kilobytes on the worst handheld:

| handhelds | day 10 | 20 | 30 | 45 | 60 | 70 | 120 | before: day 30 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 105 | 16 | 23 | 29 | 36 | 45 | 50 | 79 | | 36 |
| 1,012 | 87 | 143 | 222 | 279 | 341 | 356 | | 238 | 576 |
| 4,004 | 369 | 657 | 834 | 981 | | | | 1,147 | 2,490 |

![What a handheld keeps about the fleet, by day](../docs/pictures/metadata.svg)

With 4,004 handhelds the heads stop at 238 KB, and vehicles' receipts stop too. The slope from day 30 to day 45 is 10 KB a day, where it was 45 from day 30 to day 60.
At that rate day 60 would be well under 2 MB, but we have not run it, and it is not yet level. At day 35 the worst handheld still had every volume of every shelter. We think that
it had been a keeper several times, and that its log had old slices from each, which only its disk bounds. The smallest fleet is a little worse off than before, probably because ranges
are cut at the end of each week.

Only with small disks have we seen it level. At `275cc9d`, forty handhelds of 500 KB kept 11 KB at day 14, 21 KB at day 42 and 22 KB at day 70, and `tests/ageing.rs` holds them to that shape.

A [busy record](../docs/pictures/busy-record.svg) stays under 0.5 KB throughout.

## Ended streams in five rows

`what_a_handheld_keeps_about_the_fleet_levels_off` had long been near its limit, and failed with addenda, which do nothing in its fleet of one district. We dumped every row of every phone on each day.
From day 42 to day 65 the worst phone grew by 7,007 bytes, of 7,037 allowed. We had blamed receipts, but they only vary: a week's volume lists that week's streams, and a camp with no laptop makes 10 to 18 of those a week.

| row | growth | cause | fix |
| --- | --- | --- | --- |
| `left` and `seen` | 2,400 | The floor did not know its frontier. After each start, the log's frontier had every stream below the floor, and so did the next write's dependencies | The floor stores its frontier, and sends it with a base |
| The cache's cut | 1,030 | Its vector, and a date for every stream | Two dates for each hub |
| The index's progress | 760 | Two vectors, which are nearly always equal | One, and the difference |

That takes about 2,700 bytes off the steady growth, and leaves about 3,900. Of that, 900 is three vectors and 1,800 is rows that are bounded by the fleet's size or by the disk's, and have not reached that bound by day 70.
The first run with the fixes still grew by 6,473 of 6,871 allowed, because its last two weeks had the most streams of any that we saw, which added 2,900 to the volumes.

Forgetting a vehicle's last volume sooner, or phones' empty receipts, would not widen the margin. The limit is half of what a phone keeps at day 14, and those would lower it by as much as they lower the growth.

## What still grows

- A stream for each term of a hub, in every vector: about 0.5 KB a day with 4,004 handhelds. Retiring streams would touch every comparison of vectors.
- The versions of forgotten volumes, about 0.2 KB a day, and a device's own writers.
- Shelters and vehicles keep every head and every volume.
- Nothing is forgotten until a handheld's log is full and its floor rises. A small fleet gets there late, having little to forget.
