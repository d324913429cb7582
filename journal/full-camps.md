# Draining a camp that has filled

## The problem

In a scenario of 139 devices, a camp of 16 phones of 8 and 16 MB, with no laptop, is cut off for four days and makes 34,000
writes. Three trucks and a drone then pass 79 times in a week, with room for about 140 MB. The bodies come to about 25 MB.
At `d0c3401`, 3,215 writes were still not custodied at the end, and five clauses were broken.

We logged every device's tables each half hour, and every link's bytes by kind of message. The camp was full by hour 35, with
about eight copies of each body. The passes then carried 65 MB of parcels, and the log ended with about 33,000 repeated places.

## The causes

Nothing may be evicted before custody, so in a camp that is cut off every needless copy is permanent.

1. **Each new hub copied old parcels that three members held,** because they had been "left too long", and so filled at once.
   It now does that only if a vehicle has come lately.
2. **Every holder offered every vehicle the same parcels as the first copy,** and the first three members to link took the whole
   pass. A holder now goes by vehicles' receipts. A vehicle puts off further copies while any member has first ones.
3. **Writes with no place went last, one by one and uncompressed, to every vehicle.** They now go first, in compressed batches, and
   a long backlog goes only to a vehicle that can place it.
4. **A hub with no room read past slices.** Nothing after such a hole can be pledged, so the next hub found no holder for
   thousands of writes and had them placed again. Vehicles could not take what came after the hole, so hubs concluded that
   their floor had given way and started their logs again. A hub now waits a day for room first, unless the slice is safe
   elsewhere or the fleet has few shelters. Bodies also leave room for the log to grow to 22% of a phone.
5. **A new hub asked for writes again before its members' receipts had come,** since its two minutes of patience ran from the
   device's start and not from its election. It also asked again for writes that a vehicle was already carrying.
6. **Keepers were chosen by device number,** so an 8 MB phone was among the first, and had no room for its own writes by hour 50.
   They are now chosen by free room.

## What each step gave

Each is one run with seed 1. The changes within a step were not measured apart.

| | never custodied | never lasting | writes refused | carries refused | clauses broken |
| --- | --- | --- | --- | --- | --- |
| `d0c3401` | 3,215 | 6,363 | 4,209 | 894,416 | 5 |
| 1 to 3 | 0 | 1,211 | 2,696 | 1,044,717 | 2 |
| 1 to 6 | 0 | 0 | 1,482 | 220,345 | 0 |
| With [transit](transit.md), and the new way of making third copies | 0 | 0 | 1,158 | 476,524 | 0 |
| At `afb6f1a`, after further changes to room and to third copies | 3,204 | 3,204 | 1,076 | 406,723 | 6 |
| With a vehicle naming the stuck writes that it keeps | 2,134 | 2,180 | 1,076 | 462,173 | 6 |
| With a vehicle naming every waiting write that it keeps | 0 | 0 | 1,076 | 606,516 | 0 |
| With turns by lot, and the index giving way to own writes | 0 | 0 | 0 | 582,262 | 0 |

The two runs that broke six clauses fell into another livelock. About 880 writes waited on every vehicle and on most phones for
something that no log had, and each pass was spent on sending them again. The hub sent 700 KB to 1 MB as `Waiting`. The first
three members to be served sent theirs as `Stuck`, ahead of parcels, and the other members never had a turn.

The first attempt named only the writes of the writers in a member's first batch, and did not answer the hub at all. Now the first
repeat in a contact is answered with `Keeping`, which lists every waiting write, and the sender skips those on both paths. A
batch with nothing new in it no longer holds a member's turn. The list is sent only after a repeat, so other contacts pay nothing
for it. In that run, the slowest write was custodied after 173 hours and lasting after 203. We ran only seed 1, and did not
trace what the 880 were waiting for.

## Wrong guesses

We expected to need fixed shares of the disk. The room was there, and was being spent on repeats. We also tried to give a wiped
phone's own records their room by declining parcels, which two other paths bypassed. It now lists those records before it answers offers.

## Turns, and refused writes

With passes of 500 KB, a camp of twelve had not drained after 33 passes. We had guessed that parcels were too large. The trace showed
all eleven members sending at once, each cut off within its first batches. A vehicle serves three members at a time, but it took one for idle
unless a whole batch had come in the last 3 seconds, and on a slow radio a batch takes longer. A member is now busy while part of a message
has come, and the waiting members draw lots. That story now drains. In the large scenario, the slowest write is custodied after 130 hours,
down from 173. We did not measure the two changes apart.

The 1,076 refusals came while the four phones of 8 MB each kept 700 KB of index. A phone now gives that up before it refuses a write.

## Refused writes waited 12 hours beside passing trucks

On real processes with phones of 1 and 2 MB, a camp with no laptop sometimes ended with writes at no shelter, or with stale copies. We drew stories with the same load, and 4 of 10 ended so.
In the one that we traced, three members had 1,435 writes with no position. Their hub was full, and a member turned to vehicles only after 12 hours. It now does so after 30 seconds if its hub's
beacon says that it is unfit. All four stories then drained, and so did eight new ones. The test is `first-truck-takes-what-a-full-hub-refused`.

## A second copy of the summary

A finite camp must in the end either refuse a write or keep it on one disk, and one disk is better. But the name and the status need only a few hundred bytes.
So when no neighbour can take a write, one keeps its signed summary, in up to 4% of its disk, as long as 16% stays free.

The holder drops a summary once a vehicle's log has it. It hands one over only if its hub has had no link to the writer at two passes an hour or more apart.
We did not hand them all over at once, because each would be sealed alone, and then placed a second time with its text. The tests are `full-camp-copies-the-summary` and `missing-writer-returns-with-its-text`.

## A second copy of the text

We had expected that letting text into the room that is kept for own writes would only turn single copies into refused writes. In the large scenario it refused none.
So the second copy is now whole, with its text compressed, if any neighbour then still has 12% of its disk free. That leaves all of the summaries' share, and a sixteenth of the disk for further own writes.

In the story of four phones of 1 MB, the camp is full after 57 rounds of writes. A sighting with 20 KB of text, whose phone is then lost, arrives whole as follows.

| logged after round | 60 | 70 | 75 | 80 | 90 |
| --- | --- | --- | --- | --- | --- |
| With second copies of summaries | yes | no | no | no | no |
| With second copies of text | yes | yes | yes | no | no |
| The same, but the hub takes text only if nobody else could | yes (at 62) | no | no | no | not run |
| **The same, but the hub takes text only while 20% is free (chosen)** | yes | yes | no | no | no |

The hub stops sooner because the camp's searches depend on its room. With no such rule, a phone of a camp with no laptop never found 3 of the large scenario's 58 probes.
With either rule it found them all. The p95 was 97 hours with the first and 88 with the second, against 92 with no copies of text. Each is one run, and the 88 is from a later build.

By round 90 three of the phones have about 6% free, so no rule for sharing out the room can pass that story. We considered copies of text that give way to own writes, which could use the last 8% too.
We did not build them, since a phone would then evict what may be the last copy of a write.

Two things went wrong on the way. Text at first counted against the 16% that summaries must leave free, which lost the name as well. And a writer that had lost its disk and rejoined counted as present,
so its second copies were never handed over. That bug was older than this change. The hub now asks the writer whether it remembers its last copied write.
The tests are `full-camp-copies-the-text` and `wiped-writer-stays-in-a-full-camp`.

## What is still so

- **From about hour 53, the large scenario's camp is full, and its new writes have at most one other copy until a truck comes.** By then, each earlier body is on four disks:
  three compressed, and its writer's. Counting the writer's copy as one of the three would put that off, by our estimate, until hour 75. We have not built that.
  [Later changes](bugs/full-camp-makes-too-few-copies.md) added third copies and moved these thresholds. The room still runs out in the end.
- Stuck writes go ahead of parcels, so new ones can delay the rest. So can repeats beyond the 16,384 that `Keeping` lists, or of writes that a vehicle keeps only in transit.
- When only the hub has room, it seals each write into a slice of its own, which takes about ten times the bytes.
