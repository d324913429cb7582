# Sealing, reading the log and importing in steps

## The problem

A device has one thread for its replica, and three jobs kept it for as long as their input was large: a seal of 2 MB of bulky entries, the reading of the log for a cache that is far behind,
and a turn that took all 128 writes of an import at once. [The meter](counting-each-steps-work.md) shows the first two in the simulator.

## Sealing

A seal is fixed when it is asked for, as a version vector, and the keepers are told of it then, as before. Its entries are loaded 512 at a time, coded by a worker, and stored one segment to a step.
A handheld has no workers, and does one trial coding to a step. Seals queue, so their ends are where they were, and `Cutting` makes the same trials in the same order as release 0.3.0.
The entries stay loose until their segment is stored, so a crash loses only work. In the simulator a worker's job is done at once and taken up 1 ms later, so the same states are reached and a seed replays.

Three seals are still finished at once: one of up to 128 KB that is quick to code, one that has come to take an eighth of the disk, and an ordinary one when a contact begins. If that one is bulky, the contact is sent nothing until it is done.

| option | outcome |
| --- | --- |
| Lower the limit on loose entries to 128 KB | An earlier trial gave a slowest write of 0.6 s. It makes more segments, which every link pays for |
| Cut segments with fewer trials | Coding once would take a fifth of the time, but keepers of 0.3.0 would then make other bytes |
| Tell the keepers only when the seal is stored | A keeper on a fast link would reach its own limit first, and cut other segments |
| Let a contact go on during its seal, and hold back only `Drained` | **Tried, and wrong.** The writes that overtake a flood are chosen from what is sealed, so `sighting-overtakes-a-flood` failed |
| At a contact, finish at once only 512 KB of coding | **Tried, and wrong.** The rest of one bulky seal then outlasted the moments in which a fast link sends bodies unasked. The limit is 1.25 MB, of what is left to do |
| Seal at once only up to 32 KB | **Tried, and wrong.** A hub with a disk of 500 KB refused a write while it waited for the room, and `first-truck-takes-what-a-full-hub-refused` failed |

## A cache that is behind

A `Sieve` decodes the segments that some caches lack, about 20 ms or one segment to a step, and keeps the updates to their records. It is only a memo: the old reading then runs as it always did, and decodes nothing that was sifted.
So the log may grow, seal or drop segments between the steps. We weighed making the reading itself resumable, but its cursor would have had to survive each of those.

A shelter whose sieve would take over about a second reads no segment. The items' rows say which updates the cache certainly has, and each record in the index names its editors' last edits. The cache is sent a copy of
each record that has any other edit. Sending copies of all its records would be simpler, but a phone's own sightings are most of them, and seldom change. A nearer cache is still sent updates, which are shorter than copies.

A member's queries are held while its subscription is being prepared. Otherwise the first search after its return would have covered only its own records.

## Turns

Every request has a cost, in `node/src/turns.rs`. A turn takes 20 ms of quick requests, and 5 ms of slow ones or one slow one. An import's large writes are slow, so a check-in goes ahead of them.
A message costs what the meter counts for it, and a step takes no further message after 2 ms.

## Results

A shelter with 200,000 records imported 30,000 guests, while one client wrote every 20 ms. The machine was very busy, so a write's wait is given in the CPU time of the replica's thread.

| | the slowest write | the next | the replica's thread, in all |
| --- | --- | --- | --- |
| Before, in five runs | 3,921 to 5,736 ms | 3,020 to 3,709 ms | 10.2 to 12.7 s |
| Sealing on a worker, and turns with budgets, in one run | 185 ms | 181 ms | 3.3 s |
| And no decoding for an empty bundle, in three runs that alternated with the last two above | 21, 24 and 25 ms | 21, 22 and 24 ms | 2.6 to 2.7 s |

By the wall clock, at a load of about 95 on 32 cores, the slowest write fell from 6.2 and 7.0 s to 49, 88 and 85 ms, and the import from 18 and 22 s to between 11 and 14.
The worker and the budgets were not timed apart. Before either, the stalls other than seals and decodings were under 110 ms, so the worker gives nearly all of the first gain.

The 185 ms was no part of the import. Each new segment was decoded to look for the current texts of its bundle, which was empty.

| counted by the meter | before | after |
| --- | --- | --- |
| The laptop's worst step in `returning-phone-stops-its-laptop` | 1,369 ms to seal, and 648 ms for the phone | 14 ms |
| A keeper's, in the same story | 1,040 ms | 62 ms |

## What still takes one step

- One segment is decoded or stored at once. Storing 8,000 entries counts 326 ms, nearly all for deleting their rows. Decoding a bulky segment took up to 230 ms, wherever no worker does it: on a handheld, or for a bundle of edits that has texts.
- A refresh is made whole, so its cost follows the records that one phone needs copies of.
- A full handheld hub that reads a segment without keeping it first finishes any reading that is under way.
- Filling a drive, a handover of blocked writes and a reset of the log wait for their seal.
