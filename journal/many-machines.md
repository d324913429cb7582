# One scenario on many machines

**The problem.** The lab moves its devices in lockstep, so that a fortnight takes minutes. `valley-1000` is 14.6 million
steps, most of them inside one camp and each waiting for the one before. A step that crosses the network costs a round
trip, so what matters is how few do.

**Options.** Only the last was built. The others were turned down on the count of steps.

| option | why not |
| --- | --- |
| One host plays every radio, and the others only hold processes | All 14.6 million steps cross the network, and through one machine |
| Every host replays the whole engine, and is told each device's outputs | The same steps, to every host. Clients' answers would cross too |
| A spell's host drives visiting processes directly | Few steps cross, but they include clients' requests. We wanted only link traffic and the clock to |
| **A visitor lends its radio** to the host of the camp, and keeps its people, faults and process at home | Chosen |

The engine already cut time into spells, in which one group of devices is out of range of all others. Every host makes
the same plan, so nobody has to be told who conducts what. A guest at home is an ordinary island of one, whose clock
the conductor advances, so people, lookouts and faults needed no second version.

**What else has to cross.** A person in one camp may edit a record that was made in another, and the scenario knows it
only by a label, so hosts announce which id each label got. And the rumours that give the physical limit travel with
the radio. Neither reaches a device.

**A wrong guess.** The checker follows a sample of the records, and we thought that each host could apply that sample
alone. But a body on a disk does not say which record it is of, and the closing reads must be of the same records at
every shelter. So a part keeps every body, and `merge` drops those outside the sample.

**Lockstep cannot test a failing machine**: the host's share of the lab dies with it, and a pause merely stops every
clock. So `drill` runs plain processes in real time. Its first run found what no simulated disk had: when the drive
(not the cap) filled up, a checkpoint's refused write was still counted in the length that the store's mark records.
Every store on that drive then took itself for truncated, and salvaged itself. Writers lost their pockets' prose and
their writes' stages, and `check` said so. The mark now records only what has been synced. The second run showed that
a parcel which had stopped being lasting waited out the same 8 hours as one whose carriers are still on the road. It now
leaves with the next carrier that could help.

The results are in [docs/machines.md](../docs/machines.md).

## The split runs

On 8-core virtual machines (4 cores for `sim`), whose speeds vary. Ratios are the benchmark scorer's, against the
physical limit.

| | `valley-1000`, one machine, `sim` | `valley-1000`, 10 machines, `run` | `valley`, 12 machines, `run` |
| --- | --- | --- | --- |
| commit | 43e5b8c | 43e5b8c | 092fb42 |
| real processes | none | 1,000 | 4,100 |
| time to find, p50 and p95 | 28.8 h, 48.3 h | 28.8 h, 48.3 h | 28.8 h, 49.1 h |
| p95 over the limit | 1.0000 | 1.0000 | 1.0001 |
| never found, and leaks | 0, 0 | 0, 0 | 0, 0 |
| time to open, p95 | 102.1 h | 102.6 h | 103.5 h |
| bytes over contacts | 4,068 MB | 4,065 MB | 4,552 MB |
| `check` | all held | all held | all held |
| took | 1,187 s | 948 s | 803 s |

**The split `valley` is of an earlier commit.** At 43e5b8c all 4,100 processes started, but we stopped the run at hour
64 of 336, when our time on the machines ran out, so it has no result. It had gone at about 0.4 of the earlier pace.
`valley-1000` was quicker at 245633a too: 490 s split, and 253 s in `sim` on 8 cores. It then moved 3,906 MB, and took
104.6 h to open. Those were other machines, so only [the alternating runs](old-against-new.md#alternating-runs) compare speeds fairly.

Each role in the split `valley-1000`, over its 14 days:

| role | CPU seconds, median and most | peak memory, median and most | fullest disk, and its cap |
| --- | --- | --- | --- |
| handheld | 3.5, 122 | 16 MB, 40 MB | 46 MB of 64 MB |
| drone | 32, 117 | 56 MB, 59 MB | 38 MB of 512 MB |
| truck | 20, 194 | 56 MB, 58 MB | 38 MB of 8 GB |
| shelter | 107, 205 | 91 MB, 95 MB | 245 MB of 32 GB |
| the lab, on each host | 297, 374 | 2.9 GB, 3.0 GB | |

In `valley`, each of the 40 shelters starts with 2 million records, and takes in 1.2 million updates. At 092fb42:

| role | CPU seconds, median and most | peak memory, median and most | fullest disk, and its cap |
| --- | --- | --- | --- |
| handheld | 0.5, 62 | 19 MB, 63 MB | 55 MB of 64 MB |
| drone | 10, 13 | 61 MB, 63 MB | 102 MB of 512 MB |
| truck | 10, 14 | 61 MB, 63 MB | 103 MB of 8 GB |
| shelter | 86, 165 | 116 MB, 124 MB | 1.2 GB of 32 GB |
| the lab, on each host | 464, 544 | 11.6 GB | |

CPU and memory are from `tools/usage.py`, and disks from `summary.json`. Memory is the resident set, with the program's
own pages, and with unsynced writes, which a driven device keeps in memory.

## At ten times the devices

This is reasoning from `valley`'s figures above, and was not run.

1. **The passes give way first.** `valley`'s passes can carry 1.5 GB a day, and each day's summaries take 0.56 GB.
   Ten times the writers at the same pace would need nearly four times all the passes.
   Even with no more updates, more writers mean more signatures: a flooded update costs 13.5 bytes with 900 handhelds
   and 18.9 with 4,000.
2. **Then the handhelds that serve as hubs and keepers**, whose disks are already at 55 of 64 MB. They would refuse
   carry work, as they are meant to, and camps with no laptop would fall behind.
3. Shelters have room: ten times their disk is 12 GB, and ten times their CPU is half an hour in a fortnight.

## The drills

The 35 devices of `creek` on 10 machines, with about 25,000 writes in 8 minutes. Meanwhile: three power cuts of one
machine and one of all ten at once, each losing what was not synced; two pauses of 20 s or more; two drives filled
until they refused writes (in the second and third drills, only one did); a partition, and a one-way one; and a machine
with a shelter and three handhelds destroyed and replaced. The scenario is `creek --updates-per-day 12000`.

| drill | what `check` said | what was changed |
| --- | --- | --- |
| first | Devices on the full drives could no longer show their own writes whole. Lost copies were not all made again | A full drive had been taken for a truncated database |
| second | No wrong answer. 232 records that the destroyed shelter had held were still at only two shelters, 4 minutes on | A bundle that stopped being lasting had waited up to 8 hours to be sent out again |
| third | Every clause that arose held, over 25,652 acknowledged writes | |
| fourth, at 43e5b8c | Every clause that arose held, over 24,925 acknowledged writes | |

A device whose drive is full fails its requests, with an error that says so, and carries on by itself once there is space.
In the fourth drill, the drives were full for 45 s, and the destroyed machine was away for 2 minutes and lost power
again 8 s after its return. Devices failed 438 requests, and 1,229 found no device. People try again, but go away after
queueing for 20 s, and 1,403 of the 33,109 events were skipped. Every write was lasting 31 s after the load's end.
