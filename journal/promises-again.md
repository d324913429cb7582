# The promises, again

The lab's checker grew up beside the code, and shares its authors' blind spots. So someone who wrote neither listed
what the README, `docs/` and the original requirements promise, without reading the protocol's source, and wrote a
second recorder and judge: `tools/audit`, in Python's standard library. Seven times since, after the last changes to the protocol,
another person has gone through the documents in the same way, and added scenes for what had been missed.

    python3 tools/audit run target/release/floodline /tmp/audit SEED     # about 5 minutes; or a scene's name for `run`, 1 to 8 minutes

## The runs

`run` is thirty plain `floodline serve` processes, set up as [the guide](../docs/deploy.md) says, each in its own network
namespace, with real discovery, TCP, clocks and stores. Four camps have a laptop, and two have none. Two trucks go
round at 2 Mbps, for 3.5 seconds a camp. Two HTTP clients at each other device write, edit, read and search for 150 seconds.

Every few seconds a device is killed, paused, cut off, or walked to another camp. Ten disks are lost: three wiped
(one is a truck's), two rolled back, one damaged and four destroyed (one is a laptop, and one a camp's hub).
A handheld is revoked, a volunteer joins, a 3 MB handheld fills up alone, and a new laptop starts from a drive.

A scene has 15 to 21 devices, most of them under the same load, and is held to all the same promises:

| scene | what happens |
| --- | --- |
| `wanderer` | A handheld reads 400 records, is cut off and restarted, reads and edits, and walks to a camp that has heard none of it |
| `revocation` | A laptop revokes one handheld, comes back with an old or empty disk, and revokes another before it hears of the first |
| `repair` | One write is damaged on a lone handheld, and its keys are retried. A handheld and a laptop are rolled back, and asked with no token |
| `marks` | Writes are kept one holder short of each mark. Then a writer and its laptop are destroyed the moment that it says custodied |
| `clocks` | One device is two years slow, one three hours fast and a laptop a day fast, under random faults |
| `parity` | A handheld that has just lost its hub, and one that is alone and full, lose a page with the only copy of some writes |
| `blocks` | A store has 80 only copies. Each page after its first 4 KB is overwritten in turn, and then each block of 4 KB |
| `bits` | 25 bits flip, on devices of every role, many in the head of an inner page. Nothing is excused but a delay |
| `mending` | Every device is damaged 12 times, after a kill or as it runs, and is often killed again as it starts. Handhelds lose a block or up to 14 KB, and the others a bit. One is alone. Nothing is excused but a delay |
| `wreckage` | A handheld and its laptop take 11 blows that are past mending: a spoilt or cut log, a cut store, two pages of one stripe, and a lost block under stale parity |
| `hasty` | `wanderer`, but its person keeps telling the handheld to carry on, though nothing is lost |
| `backlog` | A camp's handhelds receive at 120 kbit/s, and a truck brings 4 MB of news. Two minutes after a write, its writer and the laptop are destroyed |
| `errand` | Handhelds of 2 MB with no laptop send for old records, and look again only after more news than fits |
| `commands` | The guides at the command line, with mistakes. The kiosk, import and export, an eavesdropper, a spoilt drive, a full drive, and stranded writes |
| `hoard` | One handheld reads 3,000 records, and another lists more than 8,192. Others edit some. With no hub, and after a kill, both edit the oldest. For one, ten days pass, running and switched off |
| `amnesia` | A handheld is wiped, and edits with no hub what it had shown. A laptop loses its store, revokes and declares lost while it is catching up, and is killed |
| `logs` | Every device's write-ahead log loses a block or a bit 12 times, after a kill or as it runs. Nothing is excused but a delay |
| `folding` | `strace` kills two lone handhelds 100 times each, at a chosen write or sync of the store or its log. Then one of those files loses a block |
| `gap` | A laptop is destroyed, and the truck that has just met it is damaged past mending. The camp goes on writing |
| `washout` | A whole camp is destroyed, and only a truck has its last 300 writes |
| `burst` | Two camps each share a radio of 250 kbit/s. Two minutes after 36 and 54 writes of 30 KB, their writers and hubs are destroyed |
| `noise`, `hiss` | The same with text that does not compress. `hiss` has 42 writes for the 54, which leaves 30 seconds to spare |
| `renewal` | Two handhelds with no hub show the same records again, every 23 hours: for four days running, four with kills, and four switched off. One has a hub on the first |
| `lapse` | A handheld fills up alone. Another is wiped, edits with no copy, and waits a day: running, with a kill, and switched off. Names are misspelt, and a laptop with a volunteer is revoked |

The judge sees only what clients sent and got back. Each write sets a field of its own, so a view says just which
updates it has. The seed fixes the dice but not the timing, so a run does not replay exactly.

| commit | runs | what broke |
| --- | --- | --- |
| aff8ddc | `run`, seeds 1, 2 and 4 | 3.4, in 28 of 18,866 cases. Earlier runs: 2.4, 3.7 and 4.1 |
| 5f8d278 | `run` and each scene, seed 1; `wanderer` again, 1 to 3 | 1.9 in 5 of the 9; 3.5; 1.10, which the scene did not yet report |
| 6fb226a | All but `clocks`, seed 2; `wanderer`, 3 | 1.10; 3.5; 3.15 |
| 43e5b8c | `run` and the first five scenes, seeds 1, 2 and 3 | 1.10 and 3.5 |
| 24e3af9 | `run` and the last six scenes, while they were being written | 1.11, 1.13, 1.14, 5.10 and 6.5 |
| e73d1f2 | `run` and each scene, twice, with seeds drawn at random | 1.8 and 1.9 in one run; 1.13, 1.14, 3.5, 5.10 and 6.5; 1.15, which the judge then excused |
| 4a0a1fe | `run` and each scene once, and `backlog` three times | 1.13, 1.14, 1.15, 3.5 and 5.10 |
| 5dc703b | `run` three times, and each scene once | 3.5; and by hand, 1.17 and 1.18 |
| 299d1e4 | `run` three times, each scene once, and two that were wrong once more | 1.23 and 3.21 |
| e0af497 | `run` three times, each scene once, and `burst` with the seed that had failed | 1.28 and 3.21. Two new scenes were wrong, and one then broke 3.25 |
| 441845b | `run` three times, and each scene once | 1.28, 3.21, 3.25 and 3.26 |
| 8c26674 | The same runs and seeds | The same, but 3.26 only for a day switched off |
| 4636e6e | `run` three times, and each scene once; and two trials by hand | The same; and by hand, 3.27 |
| **b73c6dc** | **The same, with new seeds** | **The same** |

## The outcome, at b73c6dc

The list was compared with the documents again, and gained 2.6, 3.30, 3.31, 4.14 and 6.15 to 6.17. Every seed was drawn at random, and nothing was run twice.
The 28 runs had 112,141 acknowledged writes, 609,177 reads and 98,700 searches. None lost a custodied write, gave a false mark, or showed a wrong value or an older version.
They took 14 minutes, eight at a time on six cores of a machine that had over twice as much work as cores.
No scene aims at the two bugs mended since 4636e6e: the stories `edited-before-it-is-watched` and `early-copy-after-a-repair` do.

    mkdir /tmp/audit
    echo noise 37931 burst 70533 mending 47774 hoard 21878 lapse 43209 renewal 91028 run 19172 run 40828 \
        run 20288 hiss 76553 logs 56917 folding 42487 backlog 57393 errand 39439 wreckage 41881 commands 43875 \
        amnesia 31673 gap 57964 washout 20798 wanderer 16080 revocation 70968 repair 27790 marks 78723 clocks 34843 \
        parity 15955 blocks 34205 bits 82621 hasty 53061 |
        xargs -n 2 -P 8 sh -c 'python3 tools/audit $0 target/release/floodline /tmp/audit/$0-$1 $1 > /tmp/audit/$0-$1.txt 2>&1; echo $0 $1 exits $?'
    grep -E 'BROKEN|NOT SO' /tmp/audit/*.txt

Three runs failed, and the other 25 held.

| run | **broken** | |
| --- | --- | --- |
| `noise` 37931 | 1.28 | 8 of 54 writes were lost with their writer and its hub. It was 9, 6, 4 and 7 at the four commits before |
| `hoard` 21878 | 3.21 | All 3 records, in 5 reads |
| `lapse` 43209 | 3.25 | 20 records, in 30 reads |
| | 3.26, switched off | All 10 records. The documents no longer promise it |

Of what is not promised: with no hub, none of 525 searches and lists showed a loan. A write behind the backlog was lasting within 2 minutes, and loans that had ended stayed so.

**Two trials by hand** used a scratch copy of the audit, under the same load, and are not counted above. Neither is a scene yet.

- **3.27 and 3.30, seed 18662.** It is `lapse`'s day after a lost disk, in steps of 5 minutes and with more kills. It also broke 3.25, in 20 reads. See [below](#what-is-still-broken).
- **3.28, seed 63711.** A wiped handheld with no hub writes about 10 records that only its old disk had shown. One in another camp edits those sightings, leaves, and is restarted. It showed all 10 subjects. At 8c26674, with seed 26978, it showed none.

### Letting a day pass

A device counts only the hours that it runs. So libfaketime moves both clocks of the running process, an hour at a step, and the judge takes a write's age by the clock that its device had then.
For a day switched off, a stopped device's clock is set on. [The twelfth review](checker-reviews.md#a-twelfth-review-days-that-pass) and the thirteenth say how `renewal`, `lapse` and `hoard` were changed after they first failed.
On the program of 9e799ea, which does not renew a loan that is read with no hub, `renewal` 25874 failed: 2,040 of 3,400 reads, and all 40 subjects.

## Each promise, at b73c6dc

The 28 runs, added up. "Not tested" means not by this audit: [docs/promises.md](../docs/promises.md) names the tests that hold most of those.

| | promise | outcome, and cases |
| --- | --- | --- |
| **1** | **Durability and custody** | |
| 1.1 | An acknowledged write whose writer keeps its disk survives kills and restarts, and reaches the shelters | held, 99,660 |
| 1.2 | It is synced before it is answered | not tested again. It held for 100 writes under `strace` |
| 1.3 | A write that was refused never appears | held, in 795,345 views |
| 1.4 | With two others in range and no laptop, it is on 3 disks in 2 minutes: it outlives its writer and one more | held, 337 |
| 1.5 | A custodied write survives the loss of any 2 devices, and stays showable | held, 106,176, for the losses that were drawn |
| 1.6 | Three handhelds, or two devices and a drive, are not custody. Two shelters are not lasting | held, for 20 seconds each |
| 1.7 | At the lasting mark, 3 shelters have it whole | held, 3,283 |
| 1.8 | A writer can be asked any write's stage, and in the end says lasting | held, 99,660 |
| 1.9 | Lost copies are made again: in the end 3 shelters have each record whole | held, 60,964 |
| 1.10 | A damaged store keeps, and passes on, the writes that are intact | held, 200 |
| 1.11 | A write is on 3 disks in 2 minutes even while the keepers have minutes of news to take | held, 10 |
| 1.12 | A write's only copy outlives a flipped bit or a lost page. Stranded writes can be written again, once | held: 25 bits, 162 pages and 1 stranding |
| 1.13 | It outlives a lost disk block of 4 KB | held, 40 blocks |
| 1.14 | A lone handheld reads its own records after a repair | held, 4,854, and 393 on one that is full |
| 1.15 | A writer still knows its writes' stages after a flipped bit | held, 12,163, counting those after a lost block |
| 1.16 | Light damage is undone exactly and nothing is forgotten, under load and between kills | held, 180 times |
| 1.17 | A small store undoes the loss of any run of up to 14 KB | held, for the runs that `mending` drew |
| 1.18 | A kill in a sync or a folding, with a lost block, costs only time | held, 200 kills, each aimed at a write or a sync |
| 1.19 | After heavier damage, a device starts again from what is intact, and every other promise holds | held, 11 times |
| 1.20 | If it is alone, it then shows its own records within about 15 seconds | not timed again. At 5dc703b it took 11 to 13 seconds |
| 1.21 | Any device undoes a flipped bit or a lost block in its write-ahead log | held, 180 times |
| 1.22 | On a congested radio, a write is on 3 disks in 2 minutes in a busy camp with a laptop | held, 108 |
| 1.23 | And in one with no laptop, where the radio has time for about three crossings | held, 54 |
| 1.24 | Two losses leave no custodied write behind a lost place | held, 100 at each of 3 shelters. The run may have lost no place |
| 1.25 | What a truck has taken outlives the loss of its whole camp | held, 300 at each of 3 shelters |
| 1.26 | Writes that are behind a lost place are placed again | not tested: it takes 12 hours |
| 1.27 | 1.23 with text that does not compress, and 30 seconds to spare at two crossings | held, 42 |
| 1.28 | And with about 5 seconds to spare | **broken**, 8 of 54 |
| 1.29 | A transfer that is cut at any byte is finished by the next vehicle | not aimed at, though trucks leave in the middle of transfers |
| **2** | **Eviction** | |
| 2.1 | Nothing is dropped without custody elsewhere, or for its age | not tested, but through 1.1, 1.5 and 1.9 |
| 2.2 | A handheld's folder never exceeds its capacity | held, weighed 20 times a second |
| 2.3 | Room is kept for own writes, and then they fail with a clear error | held, 1,392 |
| 2.4 | A full device touches nothing that it acknowledged, and goes on answering | held, also on a drive that something else had filled |
| 2.5 | A full device refuses new carry work | not tested |
| 2.6 | A receipt is a pledge: from a mark on, no eviction takes a write below it, even for a moment | not tested: clients cannot see it |
| **3** | **Order** | |
| 3.1 | A view has the device's own writes, and is never older than one before, across restarts, moves and lost disks | held, 434,708. A write that went from every disk excuses a device that lost its own |
| 3.2 | Nothing is shown without what it depends on, across records, in reads, searches and lists | held, 358,694 |
| 3.3 | A record that a device made stays readable there, and so does one that it edited unseen | held, 109,478 |
| 3.4 | So does one that it had lately shown, and then edited | held, 96,972 |
| 3.5 | So does one that it showed over 256 records ago, or may have shown from a lost disk, and edits with no hub | held, 274 and 2,402. See 3.21 and 3.25 |
| 3.6 | A handheld keeps what it lately read, found or listed, through restarts and moves and with no hub | held, 101,670 reads of the last 224 records |
| 3.7 | A sighting's subject is visible with it, even just after a fault or a move | held, 27,953 |
| 3.8 | A shelter shows every record in its past | held, 275,541 |
| 3.9 | No id is used twice, even from an old or empty disk | held, 112,141 |
| 3.10 | A used key gets the first write back, whatever is sent with it, after a kill or a repair too | held, 7,410 |
| 3.11 | A device behind its client's token says "catching up" (3.1), and only one that lost a disk does | held, 800 |
| 3.12 | With no token, it is held to what its peers remember, once it has met one | held, after 2 rollbacks |
| 3.13 | Only a custodied record can be released | held, 3,511 |
| 3.14 | An unavailable record that the device edited comes with `own_edits` | held, 35 |
| 3.15 | Each reply has its session, in its body and its header | held, 1,045,201 |
| 3.16 | Carrying on does no harm when nothing is lost, and `has_shown_lost` is then false | held, 19 |
| 3.17 | A handheld that has shown what is given up for lost says so, and does not go back until its person tells it to | not tested: it takes a day or a week |
| 3.18 | Carrying on writes again the values that only it has, but not amounts | not tested, for the same reason |
| 3.19 | With no hub, a handheld shows the last 8,192 records, and those of the last day. It shows any of them once it edits or writes about it | held, 1,078 on a disk of 256 MB, and 403 on one of 64, after 23 hours of running and after 23 switched off |
| 3.20 | After a lost disk, a record that it edits with no copy is shown or "catching up" until a copy comes, and its own records are still shown | held, 10 |
| 3.21 | It reads its own edit of a record that it showed before the last 8,192 | **broken**, for all 3, until it met a hub |
| 3.22 | A day after a lost disk, such a record is "unavailable here". A full handheld keeps 256 | held, 10, for a day of running. The 256 held |
| 3.23 | Reading a record with no hub renews its day, and its subject's. So does finding or listing it with one | held, 8,840 and 120; and 40 |
| 3.24 | With no hub, searches and lists cover only its own records, and say so. Only reads show loans | held, 525 |
| 3.25 | It reads its own edit a day after a lost disk, with no hub and no copy | **broken**, for all 20, until it met a hub |
| 3.26 | "Catching up" of 3.20 lasts no more than a day, with a kill in it, or switched off | held with a kill, 10. **Broken** switched off, for all 10: the documents were narrowed, and the system not mended |
| 3.27 | It lasts no more than a day of running, however often the device is killed | **broken**, by hand: the documents were narrowed to 3.30, and the system not mended |
| 3.28 | 3.7, when the sighting's writer had shown the subject only on a disk that it then lost | held, 10, by hand |
| 3.29 | A device that comes back with an old disk gives no receipt for what it has lost | not tested, but through 1.5 and 1.7 |
| 3.30 | Each restart adds at most 15 minutes to a day of running | held, by hand, through 12 kills and through 96 |
| 3.31 | An edit of a record that its writer was never shown delays nothing, and reads as partial until the create arrives | partial held, 2. The delay was not timed |
| **4** | **Convergence** | |
| 4.1 | In the end every shelter, and any other device with a copy, has the same version and values | held, 321,164 |
| 4.2 | Every shelter finds every custodied name | held, 41,176, a fifth of them |
| 4.3 | Every amount counts, once | held, 197,314 |
| 4.4 | Fields merge, and no value goes unless an edit replaced it, whatever the clocks say | held, 1,895,173 |
| 4.5 | Concurrent values have one order everywhere | held, 296,833 |
| 4.6 | An edit replaces the values that it saw, and no others | held, 231,667 |
| 4.7 | Once its revocation has spread, a device gets no news or receipts, and its writes are refused | held, 138 |
| 4.8 | What it had passed on is kept and flagged, and nobody else's is | held, 14,495 |
| 4.9 | A revocation outlives a kill, and a rollback or wipe of the shelter that made it | held, 1 run |
| 4.10 | `lost` and `revoke` work while a shelter is catching up, do not end that, outlive a kill and spread | held, 1 run |
| 4.11 | Revoking a shelter revokes its volunteers | held, 1 |
| 4.12 | A device that has lost interest drops its copy | not tested, but through 4.1 |
| 4.13 | A revocation travels ahead of all other news. Survivors' writes are passed on a day after the last notice of a loss | not tested |
| 4.14 | A new value of a count takes the place of the amounts that its device had, and no others | not tested |
| **5** | **Honest reads** | |
| 5.1 | A version is a set of real updates, and its values are those that were sent | held, in 795,345 views |
| 5.2 | Whole and partial mean what they say, and a pending field shows no stale value | held, 836,449 |
| 5.3 | An age is right to 5 seconds. With a wrong clock it is flagged, and never negative | held, 777,585 and 17,760 |
| 5.4 | A search finds what it says that it covered, and a lone handheld does not claim all | held, 64,131 |
| 5.5 | What a shelter sends for arrives | held, 117 |
| 5.6 | An unknown record is "unavailable here", and never a 404 | held, 1 |
| 5.7 | A cut-off camp's news is not called fresher than it is | held, 2: too few to say much |
| 5.8 | A search with no laptop covers about four days; misspelt names are found | the days were not tested. 100 misspellings were found |
| 5.9 | What a camp with no laptop sends for arrives, and outlasts the news that follows | held, 6 and 6 |
| 5.10 | So does its long text | held, 3, for minutes. The three days were not tested |
| 5.11 | A device that shows a neighbour's copy says whose it is | not tested. The judge takes its word |
| **6** | **The guide, the desk and the threat model** | |
| 6.1 | No device stops by itself, and `verify` passes on every folder afterwards | held, 2,489 and 456 |
| 6.2 | Logs hold nothing from any record. Each failure has a message | held, 494 and 4,651 |
| 6.3 | `join`, `lost`, `revoke` and `drive` work as written, and only a shelter revokes. A volunteer and a late laptop take part like any other | held, 51 |
| 6.4 | A mistaken command is refused, and writes nothing. `lost` and `revoke` ask first. A bad line enrols nobody | held, 21 |
| 6.5 | The API needs its token. A code works once. A drive has nothing in the clear. Each start makes the secrets' files private | held, 7 |
| 6.6 | The kiosk needs most of a name, hides contacts, notes, children, the dead and the withheld, escapes text, and limits searches | held, 7 |
| 6.7 | An import names its bad rows, and adds nothing twice. An export has nobody withheld, and no cell that would run | held, 6. Supplies were imported, and not PFIF |
| 6.8 | No name or text crosses the radio in the clear | held, 1 |
| 6.9 | Links cannot be altered or replayed, and nobody can forge an update. Standing searches, linking, printing, translation, systemd | not tested |
| 6.10 | The README's figures: time to find, bytes an update, the full valley | not tested |
| 6.11 | A member that mentions writes that it never made breaks no promise | not tested |
| 6.12 | *Do not disclose* wins over a concurrent edit, and covers like names. A form sent twice writes once, and only from the desk's origin. Sign-ins and codes expire | not tested |
| 6.13 | `drive fill` removes nothing. It, `take` and an import can be interrupted and repeated | not tested |
| 6.14 | Another fleet or version is refused, with nothing lost. Listed peers link with no broadcasts. A camp chooses its hub in 15 seconds | not tested, but that 3 camps each chose one hub |
| 6.15 | Hostile peers, bytes and HTTP requests cause no panic, and take bounded memory and connections. Strangers cannot read or make a beacon | not tested |
| 6.16 | A delegated shelter enrols only handhelds of its own camp. Nobody can put a false record on a drive | not tested, but that a spoilt drive did no harm |
| 6.17 | An expired person is hidden, and not erased. *Mark as reunited* ends a search everywhere. `/openapi.json` describes every route but `/metrics` | not tested |

## What is still broken

`noise` exits with 1 on account of the first, `hoard` of the second, and `lapse` of the second and third. No scene has the fourth.

- **A burst that does not compress, and nearly fills a slow radio, is late to its third disk** (1.28), with no change of hub. The last 8 of 54 writes, none of them custodied, went with their writer and its hub
  after 2 minutes. The radio was full, and carried 3.86 MB, where two crossings of all 54 take about 3.6. The lab's crowded worlds [fail with such text too](checker-reviews.md#an-eleventh-review-filler-that-compresses).
- **A handheld with no hub cannot read back its own edit of a record that it showed over 8,192 records ago** (3.21). It says "unavailable here", and lists the edit apart. The edit is safe, and arrives.
  It says the same a day after a lost disk, of a record that it edited with no copy (3.25). The documents allow both, and the requirement does not.
- **"Catching up" outlasts a day that is spent switched off** (3.26). **This was met by narrowing the documents, and not by a fix.** They said "a day" when the check first failed, and now say "a day of running".
  The system was not changed for it, and `lapse` still fails.
- **With many kills, it outlasts a day of running too** (3.27). **This too was met by narrowing the documents, and not by a fix.** They now say that each restart can lose up to 15 minutes of the count (3.30), and running time is still [saved only that often](bugs.md).
  Killed every 2 hours, a handheld stopped saying so after 24 hours of running, and killed every 25 minutes, after 40. Killed every 10, it still said so of all 10 records when we gave up after 48.
  So the new wording sets no limit for a device that never runs for 15 minutes. A hub ended it, and no answer was wrong. We did not try clean stops.
- **Two lost pages of one stripe are not mended**, and a run of more than 14 KB can take two: at 5dc703b, none of 146 that touched 16 pages was. A write that no other device has may then be lost, and the later ones stranded.

## What it found that was mended

**A burst was late to its third disk** (1.23), for 3 of 54 writes. Such writes now [cross compressed](three-disks-in-two-minutes.md#three-things-that-were-left).
**An edit could not be read back** (3.5) after 256 other records, or a lost disk. Handhelds now [keep 8,192](loans.md#for-as-long-as-there-is-room).
**A kill could turn light damage into heavy** (1.18), for 4 of 786 lost blocks at 5dc703b. [The parity is now synced before a folding](mending-in-place.md#a-kill-in-the-middle-of-a-folding).

**A little damage threw away a lot** (1.13, 1.14, 1.15). At 4a0a1fe, 22 of 34 lost blocks cost a write, a full handheld that was alone showed none of its 410 records, and one flipped bit made a writer forget
1,375 stages. Stores are now [mended in place](mending-in-place.md). **The text of a record that was sent for was crowded out** (5.10), and now stays three days.

**A lost shelter's copies were not made again** (1.8, 1.9), in `backlog` with seed 7282 at e73d1f2: 65 writes stayed *custodied*, and 29 records were whole at only two shelters.
Their first shelter heard of the loss before it heard that they had been lasting, and so waited 8 hours of running to send them out again. Now word of a lost shelter ends the wait.
Only one of four runs met this, so clean runs prove little. The stories `lasting-unheard-then-lost` and `restart-after-word-of-a-loss` do.

**Writes were still on two disks after two minutes** (1.11), and all 10 went with their writer and its laptop. The hub passed a write round only if its keepers were getting nowhere, and while
the camp went on writing they always got a little further. With nobody else writing, it held. Since e73d1f2 a light write is [passed round by its own age](three-disks-in-two-minutes.md).

**One damaged write stranded the intact ones after it** (1.10): 152 of 597. Now [parity](only-copies.md) rebuilds it.

**A full handheld could stop answering for good** (2.4). When many of its own writes became lasting together, it moved
them all out of its outbox in one commit. A full disk has no room for a commit's old and new pages at once, so every request failed with `disk_full`.
The simulator's disk does not count them together, so no hostile world could show it. Mended in bff6a7b.

**Much-edited records were whole at only two shelters** (1.9): 2 to 15 a run, unchanged after 90 more seconds of passes. Not seen since 6fb226a.

**A full handheld kept stale copies** (4.1), and **a subject was once "unavailable here"** just after a laptop was cut off (3.7). Neither has recurred.

## Can this judge fail?

It was run on nine of the bugs in `scripts/planted-bugs`, once each. `run` caught `lose-an-amount` and `ignore-the-session`, and missed `deliver-out-of-order`.
`wanderer` catches that, and `forget-what-was-read`: now that this only hides a loan, it breaks 3.6 and 3.7, and not 3.5 (seed 10072, at 9e799ea). `marks` caught `custody-with-no-shelter` and `lasting-in-one-camp`, `clocks` caught `trust-every-clock`,
`revocation` caught `no-flag-on-the-revoked`, and `repair` caught `apply-a-retry-again`.

The newer scenes were run on an earlier program, from before the fixes that they aim at: `bits`, `backlog`, `errand` and `commands` all failed. `parity` and `blocks` fail when
4 KB is overwritten in place of a page. And when we spoilt the set-up of `commands` (no token needed, a child of 39, an eavesdropper on the plain HTTP wire, and so on), 16 more of its checks failed.
On a program from before mending, `mending` (seed 5475) broke 18 of the judge's lines. `wreckage` and `hasty` have not been tried against a planted bug.

The second and third audits made the judge and `repair` stricter. The records that a scene writes in bulk or at the command line have no marks, so only that scene judges them. The third also excused
forgotten stages after a flipped bit, and [a review](checker-reviews.md#a-seventh-review-an-excuse-in-the-second-checker) took the excuse out. The fourth left the judge alone.

The fifth added seven scenes. On a program from before the fixes that they aim at, `hoard`, `amnesia`, `logs` and `folding` failed. `gap` and `washout` have not been run to their end on it.
The judge now allows a revoked device's flag from the start of the command. [A review](checker-reviews.md#a-tenth-review-three-scenes-of-the-second-checker) made `errand` and `washout` stricter.

The sixth added four scenes, and changed the judge only for [clocks that are moved](#letting-a-day-pass). `burst` now also demands that all its writes be taken. The checks of 3.22, 3.24, 4.11 and 5.8 have not been tried against a bug.

The seventh and eighth changed nothing in the audit.
