# The promises, again

The lab's checker grew up beside the code, and shares its authors' blind spots. So someone who wrote neither listed
what the README, `docs/` and the original requirements promise, without reading the protocol's source, and wrote a
second recorder and judge: `tools/audit`, in Python's standard library.

    python3 tools/audit run target/release/floodline /tmp/audit SEED     # about 5 minutes

## The run

Thirty plain `floodline serve` processes, set up as [the guide](../docs/deploy.md) says, each in its own network
namespace, with real discovery, TCP, clocks and stores. Four camps have a laptop, and two have none. Two trucks go
round at 2 Mbps, for 3.5 seconds a camp. Two HTTP clients at each other device write, edit, read and search for 150 seconds.

Every few seconds a device is killed, paused, cut off, or walked to another camp. Ten disks are lost: three wiped
(one is a truck's), two rolled back, one damaged and four destroyed (one is a laptop, and one a camp's hub).
A handheld is revoked, a volunteer joins, a 3 MB handheld fills up alone, and a new laptop starts from a drive.

The judge sees only what clients sent and got back. Each write sets a field of its own, so a view says just which
updates it has. The seed fixes the dice but not the timing, so a run does not replay exactly.

## The outcome, at aff8ddc

Seeds 1, 2 and 4, added up: 26,653 write requests, 131,465 reads and 21,653 searches. "By hand" was done once, at 5dc0942 or just after.
"Not tested" means not by this audit: [docs/promises.md](../docs/promises.md) names the tests that hold most of those.

| | promise | outcome |
| --- | --- | --- |
| **1** | **Durability and custody** | |
| 1.1 | An acknowledged write whose writer keeps its disk survives kills and restarts, and reaches the shelters | held, 16,559 cases |
| 1.2 | It is synced, and so survives a power cut | not tested: a kill leaves the system's cache |
| 1.3 | With two others in range and no laptop, it is on 3 disks in 2 minutes: it outlives its writer and one more | held, 340 cases |
| 1.4 | A custodied write survives the loss of any 2 devices, and stays showable | held, 18,821 cases, for the losses that were drawn |
| 1.5 | At the custody mark, 3 disks hold it, on signed receipts | not tested, but through 1.4: clients cannot see holders |
| 1.6 | At the lasting mark, 3 shelters have it whole | held, 1,097 cases |
| 1.7 | A writer can be asked any write's stage, and in the end says lasting | held, 16,559 cases. One that lost its disk says that it did not make the write |
| 1.8 | Lost copies are made again: in the end 3 shelters have each record whole | held, 8,538 cases |
| **2** | **Eviction** | |
| 2.1 | Nothing is dropped without custody elsewhere, or for its age | not tested, but through 1.1, 1.4 and 1.8 |
| 2.2 | A handheld's folder never exceeds its capacity | held, weighed 20 times a second |
| 2.3 | Room is kept for own writes, and then they fail with a clear error | held, 1,489 cases |
| 2.4 | A full device touches nothing that it acknowledged, and goes on answering | held: no request was refused with `disk_full`. Was broken: see below |
| **3** | **Order** | |
| 3.1 | A view has the device's own writes, and is never older than one before, across restarts, moves and lost disks | held, 85,748 cases. A write that went from every disk excuses a device that lost its own |
| 3.2 | Nothing is shown without what it depends on, across records, in reads, searches and lists | held, 98,104 cases |
| 3.3 | A record that a device made stays readable there | held, 10,694 cases |
| 3.4 | So does one that it edited without having shown it | held, 8,196 cases |
| 3.5 | So does one that it had shown, and then edited | **broken**, 28 of 18,866 cases: see below |
| 3.6 | A sighting's subject is visible with it, at a shelter or in a calm camp | held, 1,867 cases |
| 3.7 | The same, on a handheld within 25 seconds of a fault or a move in its camp | held, 3,717 cases. Broken once in an earlier run: see below |
| 3.8 | A shelter shows every record in its past | held, 53,664 cases |
| 3.9 | No id is used twice, even from an old or empty disk | held, 23,053 cases |
| 3.10 | A write sent again with its key does not apply twice | held, 1,731 cases. By hand, also after 3,000 more and a kill |
| 3.11 | A device behind its client's token says "catching up" (3.1), and only one that lost a disk does | held, 315 cases |
| 3.12 | With no token, it is held to what its peers remember | not tested |
| 3.13 | Only a custodied record can be released | held, 493 cases |
| **4** | **Convergence** | |
| 4.1 | In the end every shelter, and any other device with a copy, has the same version and values | held, 66,454 cases |
| 4.2 | Every shelter finds every custodied name | held, 6,562 cases, a fifth of them |
| 4.3 | Every amount counts, once | held, 46,311 cases |
| 4.4 | Fields merge, and no value goes unless an edit replaced it | held, 400,526 cases |
| 4.5 | Concurrent values have one order everywhere | held, 100,086 cases |
| 4.6 | An edit replaces the values that it saw, and no others | held, 55,353 cases |
| 4.7 | What a revoked device writes 50 seconds or more afterwards is refused | held, 138 cases |
| 4.8 | What it had passed on is kept and flagged, and nobody else's is | held, 8,281 cases |
| 4.9 | Clocks decide nothing, and a wrong one is flagged | not tested: all had one clock |
| **5** | **Honest reads** | |
| 5.1 | A version is a set of real updates, and its values are those that were sent | held, 732,312 cases |
| 5.2 | Whole and partial mean what they say, and a pending field shows no stale value | held, 191,033 cases |
| 5.3 | An age is right to 5 seconds | held, 174,089 cases |
| 5.4 | A search finds what it says that it covered | held, 10,798 cases |
| 5.5 | What a shelter sends for arrives | held, 11 cases: too few to say much |
| 5.6 | An unknown record is "unavailable here", and never a 404 | held, by hand |
| 5.7 | The age of each camp's news is right; a search with no laptop covers about three days; misspelt names are found | not tested, but for one misspelling |
| **6** | **The guide, the desk and the threat model** | |
| 6.1 | No device stops by itself, and `verify` passes on every folder afterwards | held, 293 cases |
| 6.2 | Logs hold nothing from any record | held, 90 cases |
| 6.3 | `join`, `lost`, `revoke` and `drive` work as written. A volunteer, a late laptop and a damaged store take part like any other | held, 18 cases |
| 6.4 | The commands of steps 2 to 4 and 6 work as written (`staff` was not tried). A bad line enrols nobody. One end's `peers` is enough | held, by hand |
| 6.5 | The API needs its token. Only a shelter revokes or invites. A code works once, and for at most an hour. Keys are private. A drive has no name in the clear | held, by hand |
| 6.6 | The kiosk needs most of a name, hides contacts, notes, children, the dead and the withheld, escapes text, and stops at 60 searches a minute | held, by hand |
| 6.7 | Standing searches, linking, printing, import and export, translation, systemd | not tested |
| 6.8 | Links and beacons cannot be read, altered or replayed, and nobody can forge another's update | not tested |
| 6.9 | The README's figures: time to find, bytes an update, the full valley | not tested |

## What it found

**A full handheld could stop answering for good.** When many of its own writes became lasting together, it moved
them all out of its outbox in one commit. The store needs a commit's old and new pages at once, and a full disk has
no room for that. The commit was tried again at every start, so every request, even a read, failed with `disk_full`.
Seed 4 met it at 3 MB, and it was then repeated at 64 MB, with 12 MB in one commit. The simulator's disk does not
count old and new pages together, so no hostile world could show it. Mended in bff6a7b, which also frees a folder that was stuck.
Test: `a_full_handheld_whose_writes_all_settle_at_once_goes_on_answering`, which fails on a build from before it.

**A full handheld kept stale copies** (4.1): 53 records in one early run, still partial minutes after it had
rejoined its camp. The hostile worlds had found this too, and it has not recurred since it was mended.

**Still broken: a handheld cannot always read back its own edit** (3.5). It shows a record from its hub, loses the
hub, and edits the record. It then says "unavailable here" until it meets a hub, because its edit alone would be an older
version. The edit is safe, and arrives. `docs/promises.md` allows this, and the original requirement does not.
The audit exits with 1 on its account.

**Still possible: a subject that is "unavailable here"** (3.7). Once in 1,207 cases of one earlier run, just after a laptop had been cut off, it
listed a sighting for a handheld, and then took over 3 seconds to answer for the subject. Nothing was changed for this.

Statements in `docs/` that were corrected: `lost` and `revoke` need `--yes` in a script; `/metrics` needs the token;
a retry key and a write's stage go with the writer's disk.

## Can this judge fail?

Besides the above, it was run on three of the bugs in `scripts/planted-bugs`. It caught `lose-an-amount` (4.3) and
`ignore-the-session` (3.2). It **missed** `deliver-out-of-order`, probably because its trucks seldom leave a backlog, so news can rarely
overtake what it depends on. Take 3.2 as weaker than its count suggests.
