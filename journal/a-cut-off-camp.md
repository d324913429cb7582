# What fills the passes of a camp that has been cut off

## The problem

In the scenario of [full-camps.md](full-camps.md), 16 phones with no laptop make 34,000 writes in four days. One drone passes at hour 50, with room for 375 KB, and from hour 96 vehicles bring about 1.9 MB a pass.
Names were found at 1.78 to 1.80 times the limit at p95, and 60 hours late. `floodline-lab late` charged 28 of the mean 30 lost hours to that camp's passes.

## The trace

We traced every message, with pooled indexes. There were two causes.

**At hour 50 the drone gave as much as it took.** It brought the camp 146 KB of the valley's summaries, and took 178 KB of the camp's own.

**Nearly half of the camp's writes had no position.** The phones were full, so their hubs had refused about 16,000 writes. Such a write is in no segment. It leaves only whole, at 1.2 KB, and a vehicle places it.
A vehicle served three members at a time, chosen by lot, and each kept its turn until all its bundles had crossed. So names waited behind the texts of other names that had left already.

| the camp's 22 passes to hour 135 | share |
| --- | --- |
| Bundles, whose summaries had left and which three phones held | 39% |
| Writes with no position | 17% |
| Summaries, in both directions | 14% |
| Rescues of members' caches | 6% |
| Segments that the hub was to relay | 4% |
| Summaries that the full hub threw away | 3% |

The figure of 61 bytes an update is not the size of a summary, which takes 28 with its digest and its share of the signatures. It also counts repeated positions, receipts, offers and wasted loads.

## What was built

1. **A camp's backlog leaves before it is brought news** (`sync/leaving_first.rs`). A vehicle holds back its summaries while the hub has 4,000 or more of its own camp's for it, if those are at least half of all that the hub has.
   We did not let every camp send first, since [the model of full passes](full-passes.md#the-roofline) shows that to be worse at borders. After three passes that ended early, the hub is sent news anyway.
2. **Writes with no position go before every bundle** (`sync/turns.rs`). A member says in its `Join` that it has some, and ends them with its first offer. The vehicle serves those members first, as soon as the hub's summaries have come.
   Until they are through it neither takes nor sends a bundle. A member asks for a rescue only after its own writes.

## What each change gained

Each column is one run with pooled indexes. The second also has the resumable rescues and the pausing hub, which another change brought at the same time.

| | before | after |
| --- | --- | --- |
| Find, p95 over the limit | 1.779 | **1.456** |
| Hours late, p95 | 60.0 | 53.5 |
| Find, slowest | 113.5 h | 95.0 h |
| Find at the camp itself, p95 over the limit | 1.746 | 1.306 |
| Bytes an update | 62.2 | 56.3 |
| Told custodied, p95 | 119.7 h | **151.1 h** |
| Told lasting, p95 | 148.6 h | 179.2 h |
| Open a probe, p95 | 143.0 h | 171.3 h |

The two changes act on different probes, so their gains can be told apart. These are the mean hours late of the camp's probes, by the hour at which each was written.

| written at hour | 6 to 12 | 23, 25 | 28 to 49 | 52 | 56 | 63 | 69 | 73 | 75, 76 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 12 | 46 | 46 to 49 | 16 | 58 | 61 | 38 | 29 | 39 |
| After | 12 | 12 | 46 to 49 | 9 | 8 | 32 | 17 | 26 | 42 |
| The change that acts | | 1 | | 2 | 2 | 2 | 2 | 2 | 2 |

**The price is a day for the texts that three phones hold.** They now wait for writes that may be on one phone, and whose names nobody can find. A third of those crossings were repeats: 25,300 crossings for 16,100 writes.
A writer hands a write over again if it has not heard of a position, as when the first vehicle lacked the writes before it.

## What stands in the way of 36 hours

The pass at hour 50 is the limit for every write before it, and the next comes 46 hours later. Ten of the scenario's 39 probes are such writes, and each is 2.6% of the finds. So a p95 under 46 hours needs nine of the ten to cross in that pass.
The ninth is written at hour 40, behind about 13,500 updates. At 28 bytes each those take 378 KB, and the pass has 375 for everything. It carried 325 KB of summaries.
A core would take half as much, but a hub cannot make the core of its own segment, which needs a second camp's signature.

## Not built

**Names without their texts.** The summaries of the 16,000 refused writes would take one pass, and whole they take ten. A vehicle could place them bare, as it does a lost writer's second copies.
But each would need a second position when its text came, on every vehicle that had not yet met the first one. A writer could instead seal them in a stream of its own.
No bundle would ever earn that stream a receipt, so no phone could let its segments go. The right design lets a writer send a bundle for positions that a vehicle has given it, which changes custody.

**A first version** put bundles off until no batch had come for three seconds. That can leave the radio idle after the last member, and ends the wait early on a slow radio. The member's first offer now marks the end.
