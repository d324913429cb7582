# An independent check of the promises, in three districts

The lab's checker was written together with the product, and mostly judges simulated devices. Those never defer a sync, have no desk, and never upgrade.
So a model that had written none of the product wrote `tools/promise-check`, from the documents and the API. It shares no code with `crates/check`.

    python3 tools/promise-check publisher target/release/floodline RESULT 1

## Method

**The fleet** is 23 plain `floodline serve` processes in eight camps. The three districts have three, two and one shelters. Each has one truck, and one more truck is the only vehicle that crosses borders.
Trucks have 2 Mbit/s. There are two thin links, one of them across a border, and one link in `peers`. For one seed in three, the border road passes no first publisher.
Each device has its own network namespace and its own ext4 file system, so a power cut really drops what was not synced.

**The load** is two clients on each device, and five devices are five times as busy as the rest. Clients create, edit, count, check in, read, fetch, search, list, ask for stages and retry.
Visitors hand in drafts at two shelters, where two members of staff accept the same items at once. Each write also adds 1 to a field named after its key.
A view therefore says which writes it includes and how often each applied, even if a write's answer was lost. Losses can thus fall in the middle of a request. Visitors' records have no such field, and are checked by name and place.

**The faults.** Every scene has kills, power cuts, pauses, devices and uplinks that are cut off, passes that are cut short, phones that change district, and blackouts of a whole camp. Each scene adds its own:

| scene | what else happens |
| --- | --- |
| `publisher` | A publisher at the peak of a surge, and then the only border truck, lose their disks. One is wiped and the other rolled back |
| `uplink` | The same for a district's only shelter, which has the border's thin link, and its only truck |
| `destroyed` | A publisher and a phone are destroyed as the phone's write is called custodied |
| `stranded` | A phone from another district joins a camp with no laptop or vehicle, and is destroyed with the hub 145 seconds later |
| `flood` | Every phone, every vehicle and two shelters are wiped at once |
| `days` | The clocks skip over four days under load. A publisher is off for nearly three and is then rolled back, and another device is wiped |
| `phones` | A phone that moves between districts is rolled back, and a busy one is wiped |
| `attrition` | Two shelters, two trucks and four phones lose their disks one after another |
| `small` | Phones have 1 to 4 MB |
| `volunteers` | Six phones race for three places on an invitation. Another district then revokes one of them |

**The checker** works out what each device and session had been shown, and checks every answer against that. A mark is checked against the devices that any chain of contacts could have reached, and against what survives the losses.
After the load, the vehicles tour and each device is surveyed while it is alone. Convergence is judged after 2 hours by the devices' clocks, and if need be again after 19, 99 and 324.
Last, a sighting must cross the border by the thin link with no vehicle, and open whole.

**Can the checker fail?** `doctor` makes 38 false histories from a true one, each with one lie, and requires a violation of the promise that the lie breaks. It caught all 38 in the final run of `volunteers`.

## Results

These are all the runs of the release build of `ba4e87d`, with new seeds, on a 32-core machine whose load was 46 to 97. **None broke a promise.** They check 49 of the 98 promises, some only in part.

| scene | seed | acknowledged writes | views | lost before a mark covered them | settled by |
| --- | --- | --- | --- | --- | --- |
| `volunteers` | 101 | 1,200 | 16,060 | 4 | 2 h |
| `publisher` | 102 | 1,528 | 21,492 | 2 | 2 h |
| `uplink` | 103 | 1,684 | 22,908 | 0 | 2 h |
| `destroyed` | 104 | 1,049 | 11,733 | 5 | 2 h |
| `days` | 105 | 1,701 | 21,207 | 0 | 2 h |
| `small` | 106 | 2,205 | 31,043 | 0 | 2 h |
| `flood` | 107 | 1,573 | 19,937 | 22 | 2 h |
| `attrition` | 108 | 1,683 | 37,859 | 7 | 19 h |
| `stranded` | 109 | 1,926 | 24,223 | 0 | 2 h |
| `phones` | 110 | 1,504 | 32,664 | 0 | 19 h |

They had 311 power cuts and 39 lost disks. The writer of each of the 40 lost writes had lost its disk or been revoked. None had been called lasting, nor custodied in a run with at most two losses.

Thirty earlier runs, on four builds from `cdcfa288` on, had 47,651 writes and found no bug in the product either. One run of `small` settled only in the round at 99 hours.
Three of the thirty were at first called broken through mistakes in the checker, and two more were stopped and begun again for the first of those:

| false alarm | correction |
| --- | --- |
| It misread the names on the tray's page, and expected "Plain" where the news says "Plain (district)" | It reads both correctly |
| A retry got no answer from a running device | The retry had gone to the port of a disk that was already wiped. That is excused |
| A phone of a few MB refused a late retry | That is P10's stated limit, and is accepted only for a write that had ended earlier. On such a disk it comes after a few hundred keys or fewer |

## What was not covered

- Disk damage and repairs, full drives, `release`, rulings on held-back writes, wrong clocks, packet loss, partial range and modified programs.
- Holders are not counted on disks, so P7, P13 and P14 are tested only through what survives. P5 is tested only in `stranded`, so other scenes excuse a lost write that was only saved, however old.
- Signatures and stolen publishers (P85, P86), the text of a waiting phone's status (P83), serial links, a thin link's budget (P95) and dividing a running fleet (P98).
- The kiosk, alerts, imports, a real browser, and most security promises.
- For P93, the family's shelter had the text in the end. The check cannot tell a push from the desk's own request.
- Time is skipped rather than waited for, and passes last about 4 seconds. The fleet is small, so nothing here tests scale.

## Old folders and drives

    python3 tools/promise-check upgrade OLD_PROGRAM NEW_PROGRAM RESULT 1

The old program makes 570 writes on five devices, with disputes, check-outs, marks, a revocation and a drive. Some writes are left only on their phone, and some only on a truck.
Its own answers to reads, searches, stages and retries are the reference. The new program's first start is then stopped before its first change to a file, its second, and so on to the last.
The stop is a kill, a power cut, or a power cut that keeps a random half of the unsynced blocks. The next start must give the reference answers to the old session.
An empty shelter also takes the drive, with a power cut at every third change. At the end the upgraded devices meet, and the shelter must have all 570 writes whole.

| from | to | seed | points of interruption | differences |
| --- | --- | --- | --- | --- |
| `0d8df1a`, format 7 | `ba4e87d` | 111 | 450 | None |
| `d0c3401`, format 9 | `ba4e87d` | 113 | 532 | None |

In one run, each point gets only one of the three kinds of stop. The folders are small, and the second start is not interrupted too. Search scores, inexact hits and a search's scope are not compared, since the changelog says that they changed.
Separately, 46 folders that `cdcfa288` had left in a fleet of districts gave the same 15,661 reads under `ba4e87d`.

**This found one bug.** After an upgrade from format 7, a retry of an earlier write was written twice. The row of its key has no digest, and the code relied on that row failing to decode quietly.
A later change had made any such row count as damage, so a sound store was repaired and the key dropped. The existing tests of upgrades read every record, but retried nothing. `359e10f1` fixed it.

## The last release's commands

Every command and option in the help of `d0c3401`'s two programs still exists, as do all 573 routes, parameters, fields and values in its OpenAPI description.
A throwaway script of 92 commands, API calls, desk pages and checks, drawn from its documents, was run under that release, under this one, and with an upgrade half way. Exit codes, JSON keys and metric names were compared.
The only difference is that imports no longer write the fields `imported` and `of/GUEST/imported`. The changelog lacked that step, and now has it.
Staff accounts, sign-ins and standing searches survived the upgrade from both older formats. `carry-on` and two forms of `reinstate` were tried only where both programs refuse them, and the lab's commands were not run.
