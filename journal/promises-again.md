# The promises, again

The lab's checker grew up beside the code, and shares its authors' blind spots. So someone who wrote neither listed
what the README, `docs/` and the original requirements promise, without reading the protocol's source, and wrote a
second recorder and judge: `tools/audit`, in Python's standard library. Three times since, after the last changes to the protocol,
another person has made the list afresh in the same way, and added scenes for what had been missed.

    python3 tools/audit run target/release/floodline /tmp/audit SEED     # about 5 minutes; or a scene's name for `run`, 1 to 8 minutes

## The runs

`run` is thirty plain `floodline serve` processes, set up as [the guide](../docs/deploy.md) says, each in its own network
namespace, with real discovery, TCP, clocks and stores. Four camps have a laptop, and two have none. Two trucks go
round at 2 Mbps, for 3.5 seconds a camp. Two HTTP clients at each other device write, edit, read and search for 150 seconds.

Every few seconds a device is killed, paused, cut off, or walked to another camp. Ten disks are lost: three wiped
(one is a truck's), two rolled back, one damaged and four destroyed (one is a laptop, and one a camp's hub).
A handheld is revoked, a volunteer joins, a 3 MB handheld fills up alone, and a new laptop starts from a drive.

A scene has 15 to 17 devices, 12 of them under the same load, and is held to all the same promises:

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
| **5dc703b** | **`run` three times, and each scene once** | **3.5; and by hand, 1.17 and 1.18** |

## The outcome, at 5dc703b

The list was made afresh from the documents, and gained 1.16 to 1.20 and 3.16 to 3.18. Every seed was drawn at random, and the machine had about twice as much work as cores.
The 18 runs had 67,104 write requests, 340,848 reads and 56,209 searches. None lost a custodied write, gave a false mark, or showed a wrong value or an older version.

| runs and seeds | outcome |
| --- | --- |
| `run` 3257 and 5690, `revocation` 4449, `repair` 7441, `marks` 7903, `clocks` 3295, `backlog` 1549, `mending` 5475, `wreckage` 6773 | All held |
| `blocks` 9864, `parity` 7675, `bits` 8347, `errand` 4036 | All held. Each of these broke at 4a0a1fe |
| `run` 1127 | 3.5 **broken**, once: a handheld had lost its disk 20 seconds before, and its laptop was cut off |
| `wanderer` 6414, `hasty` 9861 | 3.5 **broken**, in both cases of each |
| `commands` 4978 | **Failed**, and the scene was wrong: it waited for stranded writes, but its damage is now mended in place |
| `commands` 4978 again, spoiling the pages' parity as well | All held |

Mending was also tried by hand on one lone handheld, comparing the text and count of each of its 60 records with what had been sent. **No wrong value was ever shown.**

| what was done | outcome |
| --- | --- |
| Killed as it wrote, a random block lost, and often killed again as it started: 786 times, in 3 sittings | 782 mended in place. Of the other 4 (see 1.18), two were followed to the end and one was played again, and those lost no write. The fourth was still refusing reads when it was stopped, a moment later |
| Parity from one sync before, and a page lost, 338 times | Each read was right, or was refused. A page of zeros may then pass unnoticed at the start, and is found when it is read |
| A run of 14,337 to 15,360 bytes lost, at any offset, 272 times | All 126 that touched 15 pages were mended. None of the 146 that touched 16 was, and 5 of those stranded writes: see 1.17 |

## Each promise, at 5dc703b

The 18 runs, added up. "Not tested" means not by this audit: [docs/promises.md](../docs/promises.md) names the tests that hold most of those.

| | promise | outcome, and cases |
| --- | --- | --- |
| **1** | **Durability and custody** | |
| 1.1 | An acknowledged write whose writer keeps its disk survives kills and restarts, and reaches the shelters | held, 50,591 |
| 1.2 | It is synced before it is answered | held at an earlier commit, for 100 writes under `strace`. No power was cut |
| 1.3 | A write that was refused never appears | held, in 442,420 views |
| 1.4 | With two others in range and no laptop, it is on 3 disks in 2 minutes: it outlives its writer and one more | held, 339 |
| 1.5 | A custodied write survives the loss of any 2 devices, and stays showable | held, 56,456, for the losses that were drawn |
| 1.6 | Three handhelds, or two devices and a drive, are not custody. Two shelters are not lasting | held, for 20 seconds each |
| 1.7 | At the lasting mark, 3 shelters have it whole | held, 2,263 |
| 1.8 | A writer can be asked any write's stage, and in the end says lasting | held, 50,591. A writer whose disk was lost says that it did not make the write |
| 1.9 | Lost copies are made again: in the end 3 shelters have each record whole | held, 28,922 |
| 1.10 | A damaged store keeps, and passes on, the writes that are intact | held, 200 |
| 1.11 | A write is on 3 disks in 2 minutes even while the keepers have minutes of news to take | held, 10 |
| 1.12 | A write's only copy outlives a flipped bit or a lost page. Stranded writes can be written again, once | held: 25 bits, 172 pages and 1 stranding |
| 1.13 | It outlives a lost disk block of 4 KB | held, 42 blocks |
| 1.14 | A lone handheld reads its own records after a repair | held, 5,061, and 399 on one that is full |
| 1.15 | A writer still knows its writes' stages after a flipped bit | held, 3,904, counting those after a lost block |
| 1.16 | Light damage is undone exactly and nothing is forgotten, under load and between kills | held, 180 times |
| 1.17 | A small store undoes the loss of any run of up to 15 KB | **broken** by hand, above 14 KB. The guide now says 14 |
| 1.18 | A kill while a store is damaged costs only time | no write was seen to be lost, but by hand 4 of 786 lost blocks were then **not mended in place** |
| 1.19 | After heavier damage, or damage to the log, a device starts again from what is intact, and every other promise holds | held, 11 times |
| 1.20 | If it is alone, it then shows its own records within about 15 seconds | held by hand, 3 times: 11 to 13 seconds |
| **2** | **Eviction** | |
| 2.1 | Nothing is dropped without custody elsewhere, or for its age | not tested, but through 1.1, 1.5 and 1.9 |
| 2.2 | A handheld's folder never exceeds its capacity | held, weighed 20 times a second |
| 2.3 | Room is kept for own writes, and then they fail with a clear error | held, 1,331 |
| 2.4 | A full device touches nothing that it acknowledged, and goes on answering | held, also on a drive that something else had filled |
| **3** | **Order** | |
| 3.1 | A view has the device's own writes, and is never older than one before, across restarts, moves and lost disks | held, 244,142. A write that went from every disk excuses a device that lost its own |
| 3.2 | Nothing is shown without what it depends on, across records, in reads, searches and lists | held, 218,571 |
| 3.3 | A record that a device made stays readable there, and so does one that it edited unseen | held, 57,366 |
| 3.4 | So does one that it had lately shown, and then edited | held, 56,293 |
| 3.5 | So does one that it showed over 256 records ago, or may have shown from a lost disk, and edits with no hub | **broken**, in all 4 cases of the first kind, and 1 of 2,855 of the second |
| 3.6 | A handheld keeps what it lately read, found or listed, through restarts and moves and with no hub | held, 62,669, for the last 224 records and for minutes. The day was not tested |
| 3.7 | A sighting's subject is visible with it, even just after a fault or a move | held, 17,147 |
| 3.8 | A shelter shows every record in its past | held, 155,434 |
| 3.9 | No id is used twice, even from an old or empty disk | held, 60,696 |
| 3.10 | A used key gets the first write back, whatever is sent with it, after a kill or a repair too | held, 4,985 |
| 3.11 | A device behind its client's token says "catching up" (3.1), and only one that lost a disk does | held, 220 |
| 3.12 | With no token, it is held to what its peers remember, once it has met one | held, after 2 rollbacks |
| 3.13 | Only a custodied record can be released | held, 1,959 |
| 3.14 | An unavailable record that the device edited comes with `own_edits` | held, 5 |
| 3.15 | Each reply has its session, in its body and its header | held, 589,297 |
| 3.16 | Carrying on does no harm when nothing is lost, and `has_shown_lost` is then false | held, 19. Each was refused |
| 3.17 | A handheld that has shown what is given up for lost says so, and does not go back until its person tells it to | not tested: it takes a day or a week |
| 3.18 | Carrying on writes again the values that only it has, but not amounts | not tested, for the same reason |
| **4** | **Convergence** | |
| 4.1 | In the end every shelter, and any other device with a copy, has the same version and values | held, 169,789 |
| 4.2 | Every shelter finds every custodied name | held, 17,393, a fifth of them |
| 4.3 | Every amount counts, once | held, 119,389 |
| 4.4 | Fields merge, and no value goes unless an edit replaced it, whatever the clocks say | held, 1,069,405 |
| 4.5 | Concurrent values have one order everywhere | held, 201,957 |
| 4.6 | An edit replaces the values that it saw, and no others | held, 155,389 |
| 4.7 | Once its revocation has spread, a device gets no news or receipts, and its writes are refused | held, 95 |
| 4.8 | What it had passed on is kept and flagged, and nobody else's is | held, 7,473 |
| 4.9 | A revocation outlives a kill, and a rollback or wipe of the shelter that made it | held, 1 run |
| **5** | **Honest reads** | |
| 5.1 | A version is a set of real updates, and its values are those that were sent | held, in 442,420 views |
| 5.2 | Whole and partial mean what they say, and a pending field shows no stale value | held, 467,295 |
| 5.3 | An age is right to 5 seconds. With a wrong clock it is flagged, and never negative | held, 436,604 and 5,816 |
| 5.4 | A search finds what it says that it covered, and a lone handheld does not claim all | held, 33,489 |
| 5.5 | What a shelter sends for arrives | held, 35 |
| 5.6 | An unknown record is "unavailable here", and never a 404 | held, 2 |
| 5.7 | A cut-off camp's news is not called fresher than it is | held, 2: too few to say much |
| 5.8 | A search with no laptop covers about four days; misspelt names are found | not tested |
| 5.9 | What a camp with no laptop sends for arrives, and outlasts the news that follows | held, 6 and 6 |
| 5.10 | So does its long text | held, 3, for minutes. The three days were not tested |
| **6** | **The guide, the desk and the threat model** | |
| 6.1 | No device stops by itself, and `verify` passes on every folder afterwards | held, 1,252 and 307 |
| 6.2 | Logs hold nothing from any record. Each failure has a message | held, 325 and 3,831 |
| 6.3 | `join`, `lost`, `revoke` and `drive` work as written, and only a shelter revokes. A volunteer and a late laptop take part like any other | held, 32 |
| 6.4 | A mistaken command is refused, and writes nothing. `lost` and `revoke` ask first. A bad line enrols nobody | held, 42 |
| 6.5 | The API needs its token. A code works once. A drive has nothing in the clear. Each start makes the secrets' files private | held, 14 |
| 6.6 | The kiosk needs most of a name, hides contacts, notes, children, the dead and the withheld, escapes text, and limits searches | held, 14 |
| 6.7 | An import names its bad rows, and adds nothing twice. An export has nobody withheld, and no cell that would run | held, 12. Supplies were imported, and not PFIF |
| 6.8 | No name or text crosses the radio in the clear | held, 2 |
| 6.9 | Links cannot be altered or replayed, and nobody can forge an update. Standing searches, linking, printing, translation, systemd, a revoked shelter's volunteers | not tested |
| 6.10 | The README's figures: time to find, bytes an update, the full valley | not tested |

## What is still broken

The documents allow these, though we would want better. `wanderer` and `hasty` exit with 1 on account of the first, and `run` sometimes does.

- **A handheld with no hub cannot always read back its own edit** (3.5), of a record that it showed long ago or from a lost disk. It says "unavailable here", and lists the edit apart.
  The edit is safe, and arrives. [Since this audit](loans.md#for-as-long-as-there-is-room), a handheld keeps 8,192 records for as long as it has room, and says "catching up" after a lost disk.
- **A kill can turn light damage into heavy** (1.18). A start folds the log into the store before it mends. In the case that we traced, it was killed with four pages written and their parity not, and
  the next start could not rebuild the lost block. The same folder, left alone, was mended exactly. Only copies then rest on the writes' own parity, which a lost block can take too. That has [since been mended](mending-in-place.md#a-kill-in-the-middle-of-a-folding).
- **Two lost pages of one stripe are not mended** (1.17), and a run of more than 14 KB can take two. A write that no other device has may then be lost, and the later ones stranded.

## What it found that was mended

**A little damage threw away a lot** (1.13, 1.14, 1.15). At 4a0a1fe, 22 of 34 lost blocks cost a write, a full handheld that was alone showed none of its 410 records, and one flipped bit made a writer forget
1,375 stages. Stores are now [mended in place](mending-in-place.md). **The text of a record that was sent for was crowded out** (5.10), and now stays three days.

**A lost shelter's copies were not made again** (1.8, 1.9), in `backlog` with seed 7282 at e73d1f2: 65 writes stayed *custodied*, and 29 records were whole at only two shelters.
Their first shelter heard of the loss before it heard that they had been lasting, and so waited 8 hours to send them out again. That is 8 hours of running, which is why setting the clocks on changed nothing.
Since 4a0a1fe, word of a lost shelter ends the wait. A seed does not fix the timing, and only one of four earlier runs met this, so three clean runs prove little. The story `lasting-unheard-then-lost` does: it fails
before the fix, and passes with it. At first the word was not saved, so a shelter that restarted before the next vehicle still waited its 8 hours. It is now (`restart-after-word-of-a-loss`).

**Writes were still on two disks after two minutes** (1.11), and all 10 went with their writer and its laptop. The hub passed a write round only if its keepers were getting nowhere, and while
the camp went on writing they always got a little further. With nobody else writing, it held. Since e73d1f2 a light write is [passed round by its own age](three-disks-in-two-minutes.md).

**One damaged write stranded the intact ones after it** (1.10): 152 of 597. Now [parity](only-copies.md) rebuilds it.

**A full handheld could stop answering for good** (2.4). When many of its own writes became lasting together, it moved
them all out of its outbox in one commit. The store needs a commit's old and new pages at once, and a full disk has
no room for that. The commit was tried again at every start, so every request, even a read, failed with `disk_full`.
The simulator's disk does not count old and new pages together, so no hostile world could show it. Mended in bff6a7b, with the test
`a_full_handheld_whose_writes_all_settle_at_once_goes_on_answering`.

**Much-edited records were whole at only two shelters** (1.9): 2 to 15 a run, unchanged after 90 more seconds of passes. Not seen since 6fb226a.

**A full handheld kept stale copies** (4.1), and **a subject was once "unavailable here"** just after a laptop was cut off (3.7). Neither has recurred.

Statements in `docs/` that were corrected: `lost` and `revoke` need `--yes` in a script; `/metrics` needs the token;
a retry key and a write's stage go with the writer's disk; an invitation has no session; a damaged store may need something done; what parity outlives, what a repair forgets, and that text which was sent for may go again.

## Can this judge fail?

It was run on nine of the bugs in `scripts/planted-bugs`, once each. `run` caught `lose-an-amount` and `ignore-the-session`, and missed `deliver-out-of-order`.
`wanderer` catches that, and `forget-what-was-read`. `marks` caught `custody-with-no-shelter` and `lasting-in-one-camp`, `clocks` caught `trust-every-clock`,
`revocation` caught `no-flag-on-the-revoked`, and `repair` caught `apply-a-retry-again`.

The newer scenes were run on an earlier program, from before the fixes that they aim at: `bits`, `backlog`, `errand` and `commands` all failed. `parity` and `blocks` fail when
4 KB is overwritten in place of a page. And when we spoilt the set-up of `commands` (no token needed, a child of 39, an eavesdropper on the plain HTTP wire, and so on), 16 more of its checks failed.
On a program from before mending, `mending` (seed 5475) broke 18 of the judge's lines. `wreckage` and `hasty` have not been tried against a planted bug.

The second audit changed the first one's judge in two ways besides adding to it. A release that is refused no longer excuses a device from showing the record.
And the one line for reading back an edit is now three, with none excused. `repair` at first let a fifth of the writes go, which hid 1.10 in its first run.

The third audit made `repair` stricter: not even the damaged write may be lost. The records that a scene writes in bulk or at the command line have no marks, so only that scene judges them.
Of the bulk news in `backlog` and `errand`, it asks only that it become custodied. That audit also excused forgotten stages after a flipped bit, and [a review](checker-reviews.md#a-seventh-review-an-excuse-in-the-second-checker) took the excuse out.

The fourth audit left the judge alone. It added three scenes, and made `commands` do more damage to strand its writes, with the same assertions.
