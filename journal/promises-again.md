# The promises, again

The lab's checker grew up beside the code, and shares its authors' blind spots. So someone who wrote neither listed
what the README, `docs/` and the original requirements promise, without reading the protocol's source, and wrote a
second recorder and judge: `tools/audit`, in Python's standard library. Twice since, after the last changes to the protocol,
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
| **4a0a1fe** | **`run` and each scene once, and `backlog` three times** | **1.13, 1.14, 1.15, 3.5 and 5.10** |

The seeds at e73d1f2: `run` 2321 and 2780, `wanderer` 2417 and 3964, `revocation` 3185 and 3402, `repair` 6365 and 3346, `marks` 5407 and 2432, `clocks` 6037 and 6912,
`parity` 3565 and 2352, `blocks` 8813 and 6820, `bits` 1869 and 1750, `backlog` 5541 and 7282, `errand` 3195 and 1104, `commands` 2873 and 7336.

## The outcome, at 4a0a1fe

Two fixes came after e73d1f2, so it was all run again, by someone who had written none of it. Each was run once, and every seed but 7282 was drawn at random.
The 14 runs had 60,015 write requests, 301,188 reads and 48,839 searches. None lost a custodied write, gave a false mark, or showed a wrong value or an older version.

| runs and seeds | outcome |
| --- | --- |
| `backlog` 7282, 1610 and 6713 | All held: 1.8 for 22,089 writes, 1.9 for 10,620 records, and 1.11 for 30 writes |
| `run` 5697, `revocation` 1667, `repair` 2614, `marks` 8036, `clocks` 6651, `commands` 7208 | All held |
| `blocks` 7332 | 1.13 **broken**, for 22 of 34 blocks |
| `parity` 1040 | 1.14 **broken**, for all 410 records of the full handheld |
| `bits` 3072 | 1.15 **broken**, for 1,375 of 1,376 writes |
| `wanderer` 2421 | 3.5 **broken**, in both cases |
| `errand` 4214 | 5.10 **broken**, in all 3 |

Nothing else broke in any of them.

## Each promise, at e73d1f2

The 24 runs, added up: 85,291 write requests, 439,984 reads and 70,765 searches. None lost a custodied write, gave a false mark, or showed a wrong value or an older version.
"Not tested" means not by this audit: [docs/promises.md](../docs/promises.md) names the tests that hold most of those.

| | promise | outcome, and cases |
| --- | --- | --- |
| **1** | **Durability and custody** | |
| 1.1 | An acknowledged write whose writer keeps its disk survives kills and restarts, and reaches the shelters | held, 67,007 |
| 1.2 | It is synced before it is answered | held for 100 writes under `strace`, by hand. No power was cut |
| 1.3 | A write that was refused never appears | held, in 561,508 views |
| 1.4 | With two others in range and no laptop, it is on 3 disks in 2 minutes: it outlives its writer and one more | held, 223 |
| 1.5 | A custodied write survives the loss of any 2 devices, and stays showable | held, 67,454, for the losses that were drawn |
| 1.6 | Three handhelds, or two devices and a drive, are not custody. Two shelters are not lasting | held, for 20 seconds each, twice |
| 1.7 | At the lasting mark, 3 shelters have it whole | held, 2,464 |
| 1.8 | A writer can be asked any write's stage, and in the end says lasting | **broken** for 65 of 64,321, all in one run, and mended in 4a0a1fe. A writer whose disk was lost says that it did not make the write |
| 1.9 | Lost copies are made again: in the end 3 shelters have each record whole | **broken** for 29 of 34,176, in that run, and mended with it |
| 1.10 | A damaged store keeps, and passes on, the writes that are intact | held, 400, and the damaged write came back too |
| 1.11 | A write is on 3 disks in 2 minutes even while the keepers have minutes of news to take | held, 20 |
| 1.12 | A write's only copy outlives a flipped bit or a lost page. Stranded writes can be written again, once | held: 50 bits, 301 pages and 2 strandings |
| 1.13 | It outlives a lost disk block of 4 KB | **broken**, for 52 of 73 blocks |
| 1.14 | A lone handheld reads its own records after a repair | held, 9,977, but **broken** for all 823 on one that is full |
| 1.15 | A writer still knows its writes' stages after a flipped bit | **broken**, but excused and not counted at this commit |
| **2** | **Eviction** | |
| 2.1 | Nothing is dropped without custody elsewhere, or for its age | not tested, but through 1.1, 1.5 and 1.9 |
| 2.2 | A handheld's folder never exceeds its capacity | held, weighed 20 times a second |
| 2.3 | Room is kept for own writes, and then they fail with a clear error | held, 916 |
| 2.4 | A full device touches nothing that it acknowledged, and goes on answering | held, also on a drive that something else had filled |
| **3** | **Order** | |
| 3.1 | A view has the device's own writes, and is never older than one before, across restarts, moves and lost disks | held, 321,462. A write that went from every disk excuses a device that lost its own |
| 3.2 | Nothing is shown without what it depends on, across records, in reads, searches and lists | held, 263,647 |
| 3.3 | A record that a device made stays readable there, and so does one that it edited unseen | held, 76,825 |
| 3.4 | So does one that it had lately shown, and then edited | held, 78,665 |
| 3.5 | So does one that it showed over 256 records ago, or may have shown from a lost disk, and edits with no hub | **broken**, in all 4 cases of the first kind, and 1 of 1,863 of the second |
| 3.6 | A handheld keeps what it lately read, found or listed, through restarts and moves and with no hub | held, 80,901, for the last 224 records and for minutes. The day was not tested |
| 3.7 | A sighting's subject is visible with it, even just after a fault or a move | held, 22,535 |
| 3.8 | A shelter shows every record in its past | held, 203,658 |
| 3.9 | No id is used twice, even from an old or empty disk | held, 78,152 |
| 3.10 | A used key gets the first write back, whatever is sent with it, after a kill or a repair too | held, 6,695 |
| 3.11 | A device behind its client's token says "catching up" (3.1), and only one that lost a disk does | held, 2,770 |
| 3.12 | With no token, it is held to what its peers remember, once it has met one | held, after 4 rollbacks |
| 3.13 | Only a custodied record can be released | held, 2,614 |
| 3.14 | An unavailable record that the device edited comes with `own_edits` | held, 5 |
| 3.15 | Each reply has its session, in its body and its header | held, 755,423 |
| **4** | **Convergence** | |
| 4.1 | In the end every shelter, and any other device with a copy, has the same version and values | held, 213,671 |
| 4.2 | Every shelter finds every custodied name | held, 21,911, a fifth of them |
| 4.3 | Every amount counts, once | held, 151,851 |
| 4.4 | Fields merge, and no value goes unless an edit replaced it, whatever the clocks say | held, 1,374,705 |
| 4.5 | Concurrent values have one order everywhere | held, 228,656 |
| 4.6 | An edit replaces the values that it saw, and no others | held, 204,236 |
| 4.7 | Once its revocation has spread, a device gets no news or receipts, and its writes are refused | held, 108 |
| 4.8 | What it had passed on is kept and flagged, and nobody else's is | held, 5,263 |
| 4.9 | A revocation outlives a kill, and a rollback or wipe of the shelter that made it | held, 2 runs |
| **5** | **Honest reads** | |
| 5.1 | A version is a set of real updates, and its values are those that were sent | held, in 561,508 views |
| 5.2 | Whole and partial mean what they say, and a pending field shows no stale value | held, 586,473 |
| 5.3 | An age is right to 5 seconds. With a wrong clock it is flagged, and never negative | held, 549,975 and 11,533 |
| 5.4 | A search finds what it says that it covered, and a lone handheld does not claim all | held, 43,600 |
| 5.5 | What a shelter sends for arrives | held, 37 |
| 5.6 | An unknown record is "unavailable here", and never a 404 | held, 2 |
| 5.7 | A cut-off camp's news is not called fresher than it is | held, 2: too few to say much |
| 5.8 | A search with no laptop covers about four days; misspelt names are found | not tested |
| 5.9 | What a camp with no laptop sends for arrives, and outlasts the news that follows | held, 12 and 12 |
| 5.10 | So does its long text | **broken**, in all 6 |
| **6** | **The guide, the desk and the threat model** | |
| 6.1 | No device stops by itself, and `verify` passes on every folder afterwards | held, 969 and 386 |
| 6.2 | Logs hold nothing from any record. Each failure has a message | held, 404 and 13,231 |
| 6.3 | `join`, `lost`, `revoke` and `drive` work as written, and only a shelter revokes. A volunteer and a late laptop take part like any other | held, 34 |
| 6.4 | A mistaken command is refused, and writes nothing. `lost` and `revoke` ask first. A bad line enrols nobody | held, 42 |
| 6.5 | The API needs its token. A code works once. A drive has nothing in the clear. Each start makes the secrets' files private | held, but **broken** for the file `token`. Mended in 1063fe7, where `commands` passes (seed 5120) |
| 6.6 | The kiosk needs most of a name, hides contacts, notes, children, the dead and the withheld, escapes text, and limits searches | held, 14 |
| 6.7 | An import names its bad rows, and adds nothing twice. An export has nobody withheld, and no cell that would run | held, 12. Supplies were imported, and not PFIF |
| 6.8 | No name or text crosses the radio in the clear | held, 2 |
| 6.9 | Links cannot be altered or replayed, and nobody can forge an update. Standing searches, linking, printing, translation, systemd, a revoked shelter's volunteers | not tested |
| 6.10 | The README's figures: time to find, bytes an update, the full valley | not tested |

## What is still broken

The documents allow these, though we would want better. `wanderer`, `blocks`, `parity`, `bits` and `errand` exit with 1 on account of them, and `run` sometimes does.

- **A handheld with no hub cannot always read back its own edit** (3.5), of a record that it showed long ago or from a lost disk. It says "unavailable here", and lists the edit apart.
  The edit is safe, and arrives.
- **Parity does not outlive a disk block** (1.13). A handheld's store has pages of 1 KB, and a write's parity is usually within the same 4 KB. The later writes are then stranded.
- **A full handheld that is alone shows none of its own records after a repair** (1.14). It says "catching up", and to a new session "unavailable here". All are whole as soon as it meets a hub.
- **One flipped bit makes a writer forget the stages of its earlier writes** (1.15), though the repair puts the bit back and loses no row. It said "this device did not make that write",
  which was untrue, even of a write that was only *saved*. It now adds that a repair makes it forget. The writes all arrive, but a client that waits for a mark never gets it.
- **The text of a record that was sent for can be crowded out** (5.10). Its summary stays, and says that the text is pending.

## What it found that was mended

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

The second audit changed the first one's judge in two ways besides adding to it. A release that is refused no longer excuses a device from showing the record.
And the one line for reading back an edit is now three, with none excused. `repair` at first let a fifth of the writes go, which hid 1.10 in its first run.

The third audit made `repair` stricter: not even the damaged write may be lost. The records that a scene writes in bulk or at the command line have no marks, so only that scene judges them.
Of the bulk news in `backlog` and `errand`, it asks only that it become custodied. That audit also excused forgotten stages after a flipped bit, and [a review](checker-reviews.md#a-seventh-review-an-excuse-in-the-second-checker) took the excuse out.
