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
