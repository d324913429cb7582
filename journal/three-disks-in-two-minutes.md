# Three disks in two minutes

The design that stands is under [Two crossings, and no more](#two-crossings-and-no-more). The sections before it tell how we got there, and their details have since changed.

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

## Two crossings, and no more

After all that, 18 of the 403 worlds were still late, and so was [a story that we had set aside](checker-reviews.md#a-story-that-was-swapped-when-it-failed). We counted that story's bytes, link by link.
Its writer was the hub, so nothing came to the hub late, and it saw no congestion. It sent each write to three keepers, a third of the radio each, and then took one for stalled and began on a fourth.

Sparing the log's copies one case at a time had not worked, because the log goes in order and a deadline does not. So the log no longer makes the copies when time is short:

- **The hub knows of every fresh write.** A writer has at most 64 KB handed in and unanswered. Of the fresh writes behind those it sends a mention, of a few bytes.
- **A write is left to the log for 30 seconds**, or for 10 if 128 KB are short of copies. Then the hub passes it to just enough stand-ins, oldest first, and each answers when it is on its disk.
  The hub has kept it as it was handed in, or sends for one that was only mentioned. Either way it crosses twice.
- **If more is due than fits in 64 KB, the hub hushes the camp** for 10 seconds at a time. No log or parcel moves, except with a vehicle that came less than 45 seconds ago, and every fresh write is due at once.
- **The keepers catch up afterwards**, and are not sent the bodies that they were passed. Members are still shown only what two keepers have, so until then they are shown nothing new.

The generator of the 403 worlds was never kept. `floodline-lab hostile --crowded-radio` draws new ones: bursts from up to three writers at a time, on a radio of 30 KB a second, with walkers, a drone, and another camp's news.
The writes are paced so that, at two crossings each, none would queue for over 90 seconds.

| | worlds with a late write, of seeds 0 to 399 | late writes, of 34,183 | worlds, of seeds 1000 to 1999 |
| --- | --- | --- | --- |
| As it was | 112 | 3,215 | |
| Hush, and pass round with answers, when a write comes late or waits 30 seconds | 10 | 179 | |
| And a writer's window of 128 KB, so that the hub chooses what comes next. Three writers had taken three quarters of the radio for their newest writes | 2 | 10 | |
| And writes that wait for a place go to the keepers as bulk, which can be hushed | 1 | 1 | |
| And light writes have 10 seconds' start, and do not always go first | 0 | 0 | 9 |
| And a window of 64 KB, and no write asked for that is on its way | | | 1 |
| And the next are fetched while the last are being passed | 0 | 0 | 0 |

Seeds 5000 to 5999 had no part in that. **252 of them were late before, with 7,675 of 86,969 writes, and none is now.**
On `valley-100 --faults`, at the fifth row, the times to find and the bytes in contacts were as before, and camps moved 3,766.6 MB where they had moved 3,761.2.

At 900,000 updates a day, a late write had stayed on its writer alone. We did not replay that valley, but found a way for it to happen by reading: a hub answers for a write only once its keepers have it,
and after 32 unanswered writes a writer handed in no more. `fresh-writes-behind-unanswered-ones` shows that, and mentions mend it.

Two things went wrong on the way:

- Faults in mid-burst found that stand-ins could be left with the last copies of a write that an earlier hub had placed, and never be asked for them (`stand-ins-outlive-the-writer`).
- At first the keepers were sent each body again with the log. A review showed that this fed itself. With a steady load of 83% of the radio at three crossings, one burst left the log behind for good:
  148 of 150 small sightings by another member were not lasting in 36 seconds, where it had been 10. With no body sent twice it is 48. At 75% it went from 5 to 88, and is now 10.

## What is still so

- **A change of hubs in the middle of such a burst can make writes late.** The election takes seconds of a radio that has few to spare, the new hub does not know who was passed what, and two hubs may trade for 45 seconds before they can be hushed.
  With `--harm passing --from 21000`, 18 of 400 worlds are late, and with `--harm two-losses --from 20000`, 9 of 600. No other clause breaks in them. We have not worked out in how many the radio had time enough.
- A burst that leaves less than 30 seconds to spare at two crossings may be late, and so may one that shares the radio with a vehicle that has just come.
- A camp whose radio is nearly full for an hour is slower to show and mark writes after a burst than it was, as above. Keepers that are slow with a parcel are taken for stalled, and their successors need the whole backlog.
- A hub watches the latest 4,096 fresh writes.
- An enrolled member can hush its camp by mentioning writes that it never made. The hub stops asking it after 20 seconds without an answer, but starts again when those mentions expire.
