# Checking the promises

## The problem

The benchmark's score says how soon a name is found. It says nothing of whether a read went backward, or a write
was for an hour on two disks. On the day that the replica first scored 1.000 on `creek`, it broke a promise in
about 1 hostile world in 20 with no fault at all. So each run keeps a history, and a judge that shares no logic with
the devices holds it against [each clause](../docs/promises.md).

## Decisions

**Which updates is this read made of?** Every check of order and merging needs that, and a read gives only a count
and a 32-bit sum of hashes.

| option | why not, or how it did |
| --- | --- |
| Have the device list them | The judge would be taking its word, and the list grows with a record's history |
| Replay the device's disk | Needs its merging, and real processes show their disks only now and then |
| Only bounds: at least the device's past, at most all that was written | Cannot check a count exactly, which is most of the load |
| **Search for a set with that digest** | A version is the first few of each writer's updates, and news from one camp mostly comes in order, so a few guesses nearly always hit. A guess proves itself, so a bad one cannot sway the verdict |

On `valley-100 --faults` on real processes, the search resolved 712,644 versions and fell back to bounds for 36. On
`creek --faults` it resolved all 90,410.

**Pasts as counts, not a vector for each write.** A vector for each of 150,000 writes by 4,100 writers would be
2.4 GB. Each device has one vector instead, and each write lists only what its device learnt since its last. The
same lists give the chain of who showed what, for the story of a violation.

**Holding is read from the rows.** The recorder hashes the fields and values in each summary and body, and the
judge checks that they add up to what the client sent. So it does not care how a write is split, or trust the
body's digest. The history has hashes only: 80 MB for `valley-100`, following 1 record in 5. Judging that takes 47 s.

**A lost holder still counts.** No device can know at once that another is gone, so a receipt from one that held
the write when it was lost is still good. That would hide a wiped shelter that stands by its old receipts, so at
the end only real copies count, and those of devices that nobody has declared lost.

**Worlds are stories.** A hostile world is drawn as lines of text, and shrinking is just taking lines out. Most
failures came down from about 250 lines to between 6 and 18, which can be read, and kept as tests.

**Bugs are planted in a copy.** Hooks in the replica would clutter it and could reach a release. One patched build
for each of 31 bugs would be slow. The script puts them all in one scratch copy, each behind a variable.

**The model uses the real rules.** It explores `Holders::relieve` and `standing` themselves, not a description of
them: 2.3 million states over six fleets. It does not model ranges, parcels or links.

## What it found

[bugs.md](bugs.md) has the causes and the mends. Rates are in worlds out of 1,000, when first seen.

| bug | found by | rate |
| --- | --- | --- |
| A parcel whose carrier was lost waited 36 hours for another | `Remade`, and the story `only-relay-destroyed` | 50 |
| With fewer than 3 shelters, nobody made the third copy | `Running`, `Remade` | 30 |
| A repaired vehicle dropped intact slices with no custody elsewhere | `Eviction` | 18 |
| A revoked shelter stayed its camp's hub, so the camp never heard | `Arrives` | 16 |
| A newcomer's first write reached the hub but no other keeper | `ThreeDisks` | 10 |
| A shelter's own first records were not whole there, in a camp with two | `OwnWrites` | 10 |
| A handheld that edited a record after its hub left showed the edit alone, older than it had shown | `NeverBackward` | 4 |
| A repaired handheld showed its own edit without the create | `Dependencies` | 4 |
| A sighting was shown, and its subject was unavailable | `About` | 2 |
| An edit just after a read did not replace what was read, if the hub was slow | `Concurrent` | 1 |
| A keeper that stalled was never replaced | hostile peers | |
| One false vector from a drone left a shelter catching up for good | hostile peers | |
| A session token with a stray byte gave a bare HTTP 500 | hostile clients | |
| A cut-off camp gave its whole backlog to each new keeper, and was full after 134 MB of 1,280 | `cut-off-camp-fills-64mb` | |
| A handheld with no room for the log's summaries kept a stale copy for good | `Identical` | 48 |
| A writer that moved camp was never told of custody | `Running` | 8 |
| A handheld called a record that it had made unavailable | `OwnWrites` | 5 |
| A handheld that was full of carry work could not send its own write | `Arrives` | 4 |
| A wiped truck's third copy was not made again | `Remade` | 4 |
| A full keeper, or a parked drone, left a write on 2 disks | `ThreeDisks` | 9 |
| A laptop wiped while its keepers were full never caught up | `Arrives` | 2 |
| A full handheld overran its reserve, and stopped, or refused its own small write | `Running`, `OwnRoom` | 1 |

`creek --faults` and `valley-100 --faults` passed on real processes while most of these were there. The benchmark
has no moves, no tight disks and at least four shelters, so it is no substitute for the small worlds.

## Wrong guesses

- The first worlds had small disks but never filled them. The planted `ignore-the-cap` went uncaught, which is how
  we knew. Filling them with bodies, and then with summaries, brought out the last eight bugs above.
- `ignore-the-session` also went uncaught at first: a device was seldom asked for the same record just before and
  just after a rollback. Now it always is.
- The cut-off camp passed with 4 MB disks, and failed with the real 64 MB, twice. First it did not spread. Once
  it did, it no longer drained: with 8 and 64 MB, though it did with 4 and 16.
- Several checks asked for more than is promised, and were narrowed: values written before a release; a third copy
  when every other device is full; an answer to a token that names a write which no longer exists; the subject of
  a writer's own record, when it was already unavailable. On real processes, a neighbour's room was judged from a
  census that was hours old.

## Sweeps of new hostile worlds, up to `d0c3401`

At `b73c6dc`, **3 of 100,000 hostile worlds that had never been played break a clause** (`floodline-lab hostile --from 98000000 --seeds 100000`, about 8 hours of one core). All three have handhelds of under 2 MB, and none loses a write or gives a wrong answer:
in two a write stays on two disks for over 2 minutes, and in one a write is never marked. The 100,000 before them, at `4636e6e`, broke five. Two of those were faults of order, and are mended.
Since then, 13,880 new worlds of nine kinds (from seed 128000000, with and without `--patchy`, `--tiny-disks`, `--aftermath` and the rest) were played on `83838f7` and on nine later builds, while fixes went in. Fifteen failed, all of them `--patchy`, and none lost a write.
In eight [a full drone showed a stale record](bugs/full-vehicle-shows-a-stale-record.md), in two [a vehicle could not read what it had edited](bugs/vehicle-cannot-read-what-it-edited.md), in four a third copy was late, and in one a shelter got no news.
Each has passed on a later build. No sweep of 100,000 has been played since `b73c6dc`.
A further 21,584 new worlds (from seed 120000000, of ten kinds) were played on `98ac347` and five later builds. Eleven failed, and none lost a write or showed a wrong value. Six are fixed, of which the worst were [a drone that dropped a pledged copy](bugs/repaired-drone-drops-what-it-pledged.md) and [a full phone that kept stopping](bugs/own-text-takes-the-room-of-parity.md).
In three [a third copy was late](bugs/third-copy-is-late-through-a-repeater.md), which is fixed too. Two were faults of the checker, and pass now. In 121000204, with `--patchy --tiny-disks`, it had not counted a value that a drone replaced as part of that drone's past.
**Most large sweeps have found a new bug, so there are probably more.** The only one that broke nothing was of the seeds on which we had found bugs (`--from 1000000`, at `4a0a1fe`).

## A sweep after the fixes by cause

20,000 new worlds, from seed 200000000, were played on four builds: 3,000 on `afb6f1a`, 8,500 on two builds after it, and 8,500 on `b2c7c50`. Of these, 14,500 were of the default draw, as were all of those on the last build.
None lost data or answered wrongly. One, seed 200000148, stopped a full phone because copies in transit hid an overdrawn disk. That is fixed, and has a story.
A separate run of 1,600 worlds found seed 882299, in which [a repaired phone's write is held back for good](bugs/write-after-a-repair-waits-for-what-is-gone.md). That is open.

## Sweeps after the work on speed

At `c09a62e8`, 670 new hostile worlds broke no clause: 200 plain ones from seed 91001000, and from each further thousand 150 with `--harsh`, 150 with `--tiny-disks --erasures --mixed-versions`, 60 with `--districts --harsh`, 60 with `--districts --mixed-versions --fetches`, and 50 with `--districts --tiny-disks --headquarters`.
