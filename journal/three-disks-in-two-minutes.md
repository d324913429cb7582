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

## Three things that were left

**A burst that nearly filled the radio was late.** [The audit's](promises-again.md) `burst` writes 54 texts of 30 KB at once, on a radio of 250 kbit/s, which carries 3.75 MB in two minutes. With seed 60420, 3 were late, and 1 when we traced it.
We suspected sockets that went on sending after a hush, or idle gaps. There were none to speak of: only four writes took a third crossing, before the hush began.
But a write crossed as it was typed, since only parcels were compressed. With TCP's headers, two crossings took 2.13 seconds, so 54 took 115, and the four spare copies used up the rest.

Hushing sooner could have won four seconds at most. So a write of over 4 KB is now compressed when the hub sends for it or passes it round. The audit's text loses a quarter, and its last write was on a third disk after about 95 seconds.
The scene then held with that seed, and with 60421. `burst-with-no-time-to-spare` is the story. The lab's filler loses a little over a quarter too, so `--crowded-radio` now has that much more time in hand than it was drawn to have.

**A member could hush its camp for good**, with mentions of writes that it never made. If they were nearly two minutes old, they expired before the hub gave up on them, and a new link wiped the slate too.
Beside such a member, 188 of 200 honest writes were not marked in time. Now the hub remembers by device what it has asked for and not been sent (`hub/debts.rs`), for ten minutes.
One that has owed a write for 20 seconds is asked for one at a time, and its mentions hush nothing. So a liar gets one hush of about 30 seconds, and none of the 200 is late. We did not stop asking it, because an honest writer that restarts may be left owing.

**Keepers that were busy with a parcel were taken for stalled**, and their successors needed the whole backlog. For ten minutes after a hush, the pieces that a keeper's link takes now count as progress.
We wrote [the review's story](checker-reviews.md#found-on-the-way) again from its description, with three seeds. These many of 150 sightings were late:

| a heavy write every | in the review, before any hush | in the review, with it | our story, before these changes | after |
| --- | --- | --- | --- | --- |
| 4.5 s | 2 | 3 | 5 to 6 | 3 |
| 4.0 s | 5 | 10 | 9 to 10 | 4 to 5 |
| 3.6 s | 10 | 48 | 15 to 18 | 10 to 11 |
| 3.3 s | 20 | 142 | 143 to 150 | 13 to 16 |

Both changes have a part. We played 36 more, with bursts of 20 to 65 in the middle of a load of 75 to 90%, and counted those in which over half of the sightings were late:
17 before, 5 with only this change, 1 with only compression, and none with both. It is not a gain every time: against compression alone, some runs have up to 9 more late sightings. `keeper-busy-with-a-parcel` is the story.

| `--crowded-radio` | worlds with a late write, before | after | late writes, before | after |
| --- | --- | --- | --- | --- |
| 400 from 700000 | 0 | 0 | 0 | 0 |
| The same, `--harm passing` | 12 | 6 | 278 | 137 |
| 400 from 21000, `--harm passing` | 18 | 9 | 269 | 118 |
| 600 from 20000, `--harm two-losses` | 9 | 2 | 100 | 32 |

Seeds 21009 and 21217 are late now, and were not.

## What is still so

- **A change of hubs in the middle of such a burst can make writes late**, as in the last three rows above. The election takes seconds of a radio that has few to spare, the new hub does not know who was passed what,
  and two hubs may trade for 45 seconds before they can be hushed. No other clause breaks in those worlds. We have not worked out in how many the radio had time enough.
- A burst that leaves less than 30 seconds to spare at two crossings, once compressed, may be late. So may one that shares the radio with a vehicle that has just come.
- Text that does not compress leaves less time than it seems to. Values are kept as JSON, so the audit's 30 KB of noise is 47 KB, and 33.7 KB compressed. Two crossings of 54 such writes, with TCP's headers, need about 3.78 MB,
  and in 2 minutes the radio carries 3.75. Four to nine of them are late in each run.
- Nothing is marked during a hush, or until the keepers have caught up. On a radio that stays 90% full, that delays the marks of about ten minutes' writes after a burst.
- A hub watches the latest 4,096 fresh writes, and false mentions count towards that.
- A member that lies gets a hush of about 30 seconds from each new hub, and another whenever it has kept quiet for ten minutes. One that keeps sending real heavy writes can hush its camp for as long as it does.
