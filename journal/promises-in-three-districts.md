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
A view therefore says which writes it includes and how often each applied, even if a write's answer was lost. Losses can thus fall in the middle of a request, and no view goes unjudged.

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

**Can the checker fail?** `doctor` makes 38 false histories from a true one, each with one lie, and requires a violation of the promise that the lie breaks.

## Old folders and drives

    python3 tools/promise-check upgrade OLD_PROGRAM NEW_PROGRAM RESULT 1

The old program makes 570 writes on five devices, with disputes, check-outs, marks, a revocation and a drive. Some writes are left only on their phone, and some only on a truck.
Its own answers to reads, searches, stages and retries are the reference. The new program's first start is then stopped before its first change to a file, its second, and so on to the last.
The stop is a kill, a power cut, or a power cut that keeps a random half of the unsynced blocks. The next start must give the reference answers to the old session.

## The last release's commands

Every command and option in the help of `d0c3401`'s two programs still exists, as do all 573 routes, parameters, fields and values in its OpenAPI description.
A script of 76 commands, API calls and checks from its documents was run under that release, under this one, and with an upgrade half way. Exit codes, JSON keys and metric names were compared.
The lab's commands were not run.
