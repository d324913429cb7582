# The promises, again

The lab's checker grew up beside the code, and shares its authors' blind spots. So someone who wrote neither listed
what the README, `docs/` and the original requirements promise, without reading the protocol's source, and wrote a
second recorder and judge: `tools/audit`, in Python's standard library. After the last changes to the protocol, another
person made the list afresh in the same way, and added five scenes for what the first had missed.

    python3 tools/audit run target/release/floodline /tmp/audit SEED     # about 5 minutes; or a scene's name for `run`

## The runs

`run` is thirty plain `floodline serve` processes, set up as [the guide](../docs/deploy.md) says, each in its own network
namespace, with real discovery, TCP, clocks and stores. Four camps have a laptop, and two have none. Two trucks go
round at 2 Mbps, for 3.5 seconds a camp. Two HTTP clients at each other device write, edit, read and search for 150 seconds.

Every few seconds a device is killed, paused, cut off, or walked to another camp. Ten disks are lost: three wiped
(one is a truck's), two rolled back, one damaged and four destroyed (one is a laptop, and one a camp's hub).
A handheld is revoked, a volunteer joins, a 3 MB handheld fills up alone, and a new laptop starts from a drive.

A scene has 15 devices, 12 of them under the same load, and is held to all the same promises:

| scene | what happens |
| --- | --- |
| `wanderer` | A handheld reads 400 records, is cut off and restarted, reads and edits, and walks to a camp that has heard none of it |
| `revocation` | A laptop revokes one handheld, comes back with an old or empty disk, and revokes another before it hears of the first |
| `repair` | One write is damaged on a lone handheld, and its keys are retried. A handheld and a laptop are rolled back, and asked with no token |
| `marks` | Writes are kept one holder short of each mark. Then a writer and its laptop are destroyed the moment that it says custodied |
| `clocks` | One device is two years slow, one three hours fast and a laptop a day fast, under random faults |

The judge sees only what clients sent and got back. Each write sets a field of its own, so a view says just which
updates it has. The seed fixes the dice but not the timing, so a run does not replay exactly.

| commit | runs | what broke |
| --- | --- | --- |
| aff8ddc | `run`, seeds 1, 2 and 4 | 3.4, in 28 of 18,866 cases. Earlier runs: 2.4, 3.7 and 4.1 |
| 5f8d278 | `run` and each scene, seed 1; `wanderer` again, 1 to 3 | 1.9 in 5 of the 9; 3.5; 1.10, which the scene did not yet report |
| 6fb226a | All but `clocks`, seed 2; `wanderer`, 3 | 1.10; 3.5, and 3 times after a lost disk; 3.15. `verify` did not run in `run`, because we had moved the program |
| **43e5b8c**, the final protocol | **`run` and each scene, seeds 1, 2 and 3** | **1.10 and 3.5** |
| 7ee252b, which adds `floodline stranded` | All but `repair`, seed 4 | 3.5 |

## The outcome, at 43e5b8c

The 18 runs, added up: 75,524 write requests, 381,067 reads and 61,913 searches. "By hand" was done once, at the commit named.
"Not tested" means not by this audit: [docs/promises.md](../docs/promises.md) names the tests that hold most of those.

| | promise | outcome, and cases |
| --- | --- | --- |
| **1** | **Durability and custody** | |
| 1.1 | An acknowledged write whose writer keeps its disk survives kills and restarts, and reaches the shelters | held, 54,303 |
| 1.2 | It is synced before it is answered | held for 100 writes under `strace`, by hand at 6fb226a. No power was cut |
| 1.3 | A write that was refused never appears | held, in 495,820 views |
| 1.4 | With two others in range and no laptop, it is on 3 disks in 2 minutes: it outlives its writer and one more | held, 312 |
| 1.5 | A custodied write survives the loss of any 2 devices, and stays showable | held, 58,001, for the losses that were drawn |
| 1.6 | Three handhelds, or two devices and a drive, are not custody. Two shelters are not lasting | held, for 20 seconds each, 3 times |
| 1.7 | At the lasting mark, 3 shelters have it whole | held, 3,000 |
| 1.8 | A writer can be asked any write's stage, and in the end says lasting | held, 54,303. One that lost its disk says that it did not make the write |
| 1.9 | Lost copies are made again: in the end 3 shelters have each record whole | held, 28,127 |
| 1.10 | A damaged store keeps, and passes on, the writes that are intact | **broken** in all 3 runs, for 152 of 597 writes: see below |
| **2** | **Eviction** | |
| 2.1 | Nothing is dropped without custody elsewhere, or for its age | not tested, but through 1.1, 1.5 and 1.9 |
| 2.2 | A handheld's folder never exceeds its capacity | held, weighed 20 times a second |
| 2.3 | Room is kept for own writes, and then they fail with a clear error | held, 1,403 |
| 2.4 | A full device touches nothing that it acknowledged, and goes on answering | held: no request was refused with `disk_full` |
| **3** | **Order** | |
| 3.1 | A view has the device's own writes, and is never older than one before, across restarts, moves and lost disks | held, 259,396. A write that went from every disk excuses a device that lost its own |
| 3.2 | Nothing is shown without what it depends on, across records, in reads, searches and lists | held, 264,218 |
| 3.3 | A record that a device made stays readable there, and so does one that it edited unseen | held, 56,042 |
| 3.4 | So does one that it had lately shown, and then edited | held, 61,358 |
| 3.5 | So does one that it showed over 256 records ago, or may have shown from a lost disk, and edits with no hub | **broken**, in all 6 cases of the first kind, and none of 2,799 reads of the second: see below |
| 3.6 | A handheld keeps what it lately read, found or listed, through restarts and moves and with no hub | held, 66,094, for the last 224 records and for minutes. The day was not tested |
| 3.7 | A sighting's subject is visible with it, even just after a fault or a move | held, 18,899 |
| 3.8 | A shelter shows every record in its past | held, 186,119 |
| 3.9 | No id is used twice, even from an old or empty disk | held, 67,773 |
| 3.10 | A used key gets the first write back, whatever is sent with it, after a kill or a repair too | held, 5,757 |
| 3.11 | A device behind its client's token says "catching up" (3.1), and only one that lost a disk does | held, 352 |
| 3.12 | With no token, it is held to what its peers remember, once it has met one | held, after 6 rollbacks |
| 3.13 | Only a custodied record can be released | held, 2,031 |
| 3.14 | An unavailable record that the device edited comes with `own_edits` | held, 6 |
| 3.15 | Each reply has its session, in its body and its header | held, 637,229. An invitation has none, and `docs/api.md` now says so |
| **4** | **Convergence** | |
| 4.1 | In the end every shelter, and any other device with a copy, has the same version and values | held, 195,352 |
| 4.2 | Every shelter finds every custodied name | held, 19,359, a fifth of them |
| 4.3 | Every amount counts, once | held, 134,094 |
| 4.4 | Fields merge, and no value goes unless an edit replaced it, whatever the clocks say | held, 1,212,254 |
| 4.5 | Concurrent values have one order everywhere | held, 219,289 |
| 4.6 | An edit replaces the values that it saw, and no others | held, 171,724 |
| 4.7 | Once its revocation has spread, a device gets no news or receipts, and its writes are refused | held, 159 |
| 4.8 | What it had passed on is kept and flagged, and nobody else's is | held, 10,158 |
| 4.9 | A revocation outlives a kill, and a rollback or wipe of the shelter that made it | held, 3 runs |
| **5** | **Honest reads** | |
| 5.1 | A version is a set of real updates, and its values are those that were sent | held, in 495,820 views |
| 5.2 | Whole and partial mean what they say, and a pending field shows no stale value | held, 521,236 |
| 5.3 | An age is right to 5 seconds. With a wrong clock it is flagged, and never negative | held, 478,814 and 17,006 |
| 5.4 | A search finds what it says that it covered, and a lone handheld does not claim all | held, 38,899 |
| 5.5 | What a shelter sends for arrives | held, 22: too few to say much |
| 5.6 | An unknown record is "unavailable here", and never a 404 | held, by hand at 6fb226a |
| 5.7 | A cut-off camp's news is not called fresher than it is | held, 3: too few to say much |
| 5.8 | A search with no laptop covers about three days; misspelt names are found | not tested, but for one misspelling |
| **6** | **The guide, the desk and the threat model** | |
| 6.1 | No device stops by itself, and `verify` passes on every folder afterwards | held, 542 and 297 |
| 6.2 | Logs hold nothing from any record. Each failure has a message | held, 315 and 9,053 |
| 6.3 | `join`, `lost`, `revoke` and `drive` work as written, and only a shelter revokes. A volunteer and a late laptop take part like any other | held, 36 |
| 6.4 | The commands of steps 2 to 4 and 6 work as written (`staff` was not tried). A bad line enrols nobody. One end's `peers` is enough | held, by hand at 5dc0942 |
| 6.5 | The API needs its token. Only a shelter invites. A code works once, and for at most an hour. Keys are private. A drive has no name in the clear | held, by hand at 5dc0942 |
| 6.6 | The kiosk needs most of a name, hides contacts, notes, children, the dead and the withheld, escapes text, and stops at 60 searches a minute | held, by hand at 5dc0942 |
| 6.7 | Standing searches, linking, printing, import and export, translation, systemd, a drive that something else fills, a revoked shelter's volunteers | not tested |
| 6.8 | Links and beacons cannot be read, altered or replayed, and nobody can forge another's update | not tested |
| 6.9 | The README's figures: time to find, bytes an update, the full valley | not tested |

## What is still broken

`repair` and `wanderer` exit with 1 on account of these.

**One damaged write can strand the intact ones after it** (1.10). Just after losing its hub, a handheld has one copy of each
new write. We overwrote 30 bytes of one. The 37, 49 and 66 that it had made after that one stayed on its disk, but nobody could
read them, not even the writer, and 18 days of a faked clock beside its laptop changed nothing. The lab's checker excuses this, since
something that they depend on is gone, and the guide said that there was nothing to do. The window is short: with a minute's wait before
the writes, or before the damage, nothing was lost (one run each). The protocol is unchanged. The guide now says so, and `floodline stranded --write-again`
gets them out by hand: at 7ee252b it brought all 49 to the laptop with the right values, and a second run added none.
Since then [parity](only-copies.md) rebuilds the damaged write, and `repair` passes.

**A handheld with no hub cannot always read back its own edit** (3.5). Since [loans](loans.md) it takes a record that it showed long ago,
or a lost disk. It says "unavailable here", and lists the edit apart. The edit is safe, and arrives. `docs/promises.md` allows this, and the original requirement does not.

## What it found that was mended

**A full handheld could stop answering for good** (2.4). When many of its own writes became lasting together, it moved
them all out of its outbox in one commit. The store needs a commit's old and new pages at once, and a full disk has
no room for that. The commit was tried again at every start, so every request, even a read, failed with `disk_full`.
The simulator's disk does not count old and new pages together, so no hostile world could show it. Mended in bff6a7b, with the test
`a_full_handheld_whose_writes_all_settle_at_once_goes_on_answering`.

**Much-edited records were whole at only two shelters** (1.9): 2 to 15 a run, unchanged after 90 more seconds of passes. Not seen since 6fb226a.

**A full handheld kept stale copies** (4.1), and **a subject was once "unavailable here"** just after a laptop was cut off (3.7). Neither has recurred.

Statements in `docs/` that were corrected: `lost` and `revoke` need `--yes` in a script; `/metrics` needs the token;
a retry key and a write's stage go with the writer's disk; an invitation has no session; a damaged store may need something done.

## Can this judge fail?

It was run on nine of the bugs in `scripts/planted-bugs`, once each. `run` caught `lose-an-amount` and `ignore-the-session`, and missed `deliver-out-of-order`.
`wanderer` catches that, and `forget-what-was-read`. `marks` caught `custody-with-no-shelter` and `lasting-in-one-camp`, `clocks` caught `trust-every-clock`,
`revocation` caught `no-flag-on-the-revoked`, and `repair` caught `apply-a-retry-again`.

The second audit changed the first one's judge in two ways besides adding to it. A release that is refused no longer excuses a device from showing the record.
And the one line for reading back an edit is now three, with none excused. `repair` at first let a fifth of the writes go, which hid 1.10 in its first run. It now allows only the damaged one.
