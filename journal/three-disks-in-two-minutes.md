# Three disks in two minutes

## The problem

A write gets its second and third copies by way of the log: the hub places it, and the keepers follow. That costs nothing extra, but the log
goes in order. A keeper with megabytes of other camps' news still to take comes to the write minutes late, and one that cannot follow its hub's log never does.
`ThreeDisks` broke in 3 of 100,000 hostile worlds, and for 20 of 125,449 writes at 900,000 updates a day.

That is too rare to work with. So we drew worlds for this clause alone: one camp of 3 to 10, a radio at an eighth of its speed, disks of 0.5 to 12 MB,
bursts of 30 KB writes, and passes that bring megabytes. It broke in 13 of 395.

## The options

| option | worlds, of 395 | |
| --- | --- | --- |
| As it was | 13 | |
| Every writer sends every write to two neighbours as well | not built | Each write would cross the camp's radio twice as often, for the sake of one in thousands |
| A writer does so if it has no mark after 30 seconds | not built | A camp with no laptop has no marks for hours. Only the hub knows who has what |
| The hub withdraws a parcel that has got its copies since it was offered, to spare the radio | no change | Dropped. It gave the same worlds with and without |
| **The hub watches fresh writes, and passes round those that are getting nowhere** | 5 | Chosen |

At each muster the hub looks at the writes of the last two minutes that it does not know to be on three disks (`hub/shortfall.rs`). If the keepers have got no
further with one, or with any before it, for 30 seconds, the hub asks its writer for it. It passes that to just enough others, who hold it as a waiting write until
it is safe elsewhere. They need no log for that. The hub has to ask because sealing drops a write's own signature.
A writer that changes hubs tells the new one which of its placed writes are still fresh.

Three smaller causes came out of hostile worlds with small disks, and are in [the list of bugs](bugs.md#too-few-copies).

## What it costs, and what it mends

| | before | after |
| --- | --- | --- |
| `valley-100`, 900,123 writes: bytes in contacts, and in camps | 768.8 and 3,913.1 MB | the same |
| The same: p50 and p95 of the time to find | 20.7 and 39.7 h | the same |
| An overloaded valley with a radio of 100 kbit/s: writes that were late, of 109,000 | 11 | 0 |
| The same: bytes in camps | 860 MB | 884 MB |

After it, none was late in 3,000 worlds with a forger in the camp, or in 5,372 with disks of down to 400 KB, many faults, and the radio at its real speed.

Two things were added later. The second checker wrote steadily while keepers took in a pass, so they always got a little further, and nothing was ever passed round. Now only a write of
over 8 KB waits on their progress. And a trace of a burst showed a third of the radio going to send a keeper its own writes back, which now come without their bodies.

## A congested radio

In hostile world 20051640, 37 writes of 30 KB came in 74 seconds, on a radio of 30 KB a second. Each could have crossed it five times and been on time, and two crossings make three disks.
A trace showed just five, and more: to the hub, two keepers, a walker and a parked drone. The queue was on the writer's link, where the hub could not see it.

We drew 400 such bursts, in camps of 3 to 9 with up to two walkers and a drone, and added the world and its two cut-down stories.

| | worlds with a late write, of 403 | late writes |
| --- | --- | --- |
| As it was | 60 | 743 |
| A body that was sealed before a keeper had it goes ahead of later entries | 61 | 869 |
| While writes come in 30 seconds late, the hub feeds only two keepers | 31 | 306 |
| Both | 20 | 224 |
| And keepers hold back from a parked vehicle too | 18 | 205 |
| **The same, at 15 seconds** | **17** | **179** |
| At 8 seconds | 17 | 146 |

The first is no gain alone: it only changes which writes are late. We guessed that the hub could spare the radio by itself, but a drone that it put off was fed by the keepers instead.
We kept 15 seconds, since a handheld that was only out of range for a moment looks late too.

Lateness is read from the gaps between one writer's stamps, against the reader's steady clock (`hub/congestion.rs`). An age sent with the write would be zero, since it waits after it is sent.
A wrong clock can only make spare copies wait, for three minutes at most.

## Old writes that passed for fresh

At 900,000 updates a day, 4 of 125,449 writes were late, with the radio at its full speed. We guessed at keepers that had skipped the write, and were wrong. We replayed the valley to its 92nd hour, and traced one.
Its camp had just changed hubs, and the new keepers could not follow the log. The hub was about to pass the write round, when a member handed in more than a thousand that had been waiting for hours.
The hub watches 1,024 writes, and took every one that it was handed for new. Now a writer says a write's age if it is fresh, and the hub watches no others. We have not traced the other three.

## What is still so

A write still crosses the radio three times or more, where two would do, because members are shown only what two keepers have. Other changes have since moved the elections in those worlds, and 18 are late, with 206 writes. In each the radio had time for fewer than four crossings, and for more than two.
A hub still watches only the latest 1,024 fresh writes. One more world is late because its camp's handhelds were full until 8 seconds before it was due.
