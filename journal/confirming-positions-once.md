# Confirming each position once

## The problem

No mark rests on one device's word for a write's position, so a hub asks a witness to attest to it. When a crowd came back to a camp with no laptop,
[the keepers stalled](bugs/returning-crowd-stalls-the-keepers.md). The tester measured 45 seconds of processor for 40 phones with 40,000 writes, and over 170 for 150 phones with 45,000.
Four faults multiplied: each return raised the same doubts again, each new doubt had all the open ones asked again, every peer was asked, and a witness decoded its log once for each writer.

## The options

Only the chosen ones were built. The figures for the others are estimates.

| option | verdict |
| --- | --- |
| The hub remembers attestations after a member leaves | It is lost when the hub restarts or changes, which is one of the ways in which the tester showed the bug |
| **The writer stores the confirmation at once** | Chosen. `Evidence` with no receipts already has that effect on a member of release 0.3.0, so no message changes |
| Ask in the log's order | A writer is sent the whole of each attestation that names one of its writes. With 200 writers mixed, it would get one of about 400 bytes for each write and not for each 16, which is 24 MB for that camp. And phones that return one by one would still cost a reading of the log each |
| An index of positions on the disk | It takes room from the disks that are shortest of it, and needs a migration |
| **Keep the ids of each decoded segment in memory** | Chosen. They take 12 bytes a position, against 28 for an outline, and a handheld may keep one for each 64 bytes of its disk. The order of the questions then hardly matters, so they stay grouped by writer |
| Ask every peer, as before | It doubles the work in a camp, and puts questions into passes |
| **Ask one peer, and another if that one leaves, has nothing to say, or is silent for 5 seconds** | Chosen, with a window of 512 positions. Positions that the peer has just gained have a window of their own, so a new write's mark does not wait behind a backlog |
| Leave the witness as it was | A hub of release 0.3.0 would still flood it. So it queues questions, drops repeats, and answers about 2,000 summaries' worth in each step |

## What it gives

In `crowd_tests.rs`, a camp has 3,200 unmarked writes and disks whose outlines hold under a third of them. A return asks about no position. If the writers have only their hub's word, as after an upgrade,
each position is asked about once, and the hub and its two keepers decode at most one log each, with 4 members or with 20. The tester's case of 200 phones holds on real processes.

One simulated run of `creek --faults`, with 11,186 writes, gave the same times to find and to mark before and after this round's changes to copying and confirming. Camps' radios moved 45.4 MB in place of 46.4,
and the devices took 240,243 steps in place of 247,615. Processor time was not compared, since the machine was busy.

## A wrong guess, and what is left

The first form of that test counted 15,383 summaries, where three logs have 9,600. The rest was the hub bringing the returning members' caches up to date, which is paced and shared by its own rules.

A writer names one position for each write to its hub. If a write has a second position, each hub that the writer joins asks about that one again. It costs a question, and no decoding.
