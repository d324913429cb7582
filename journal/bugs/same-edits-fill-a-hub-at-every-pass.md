# The same edits filled a phone hub at every pass, so others never crossed

Status: open, tried

**How it showed.** `valley-100 --faults --seed 41` [again](valley-100-faults-leaves-records-partial.md) broke `WholeAtThree`, for 6 of 12,580 sampled records at 88d4074. We traced four of them through the history of the disks.

**Cause.** Each lacked an edit's text at the two eastern shelters, whose last contact with the rest is at hour 173. A drone had all four texts at hour 124, when it passed the camp with no laptop that joins the two routes.

- That camp's hub has a twentieth of its disk for what passes through. The drone offered lasting edits in the order of their streams. So it filled that room with the bundles that it had left at hour 92, which the hub had dropped since. The drone did not yet have every shelter's receipt for them.
- Nothing made up for a text that had failed to spread. Only the shelters of a divided fleet asked for the rest of their records.

**Fix.** A vehicle remembers which phone hubs it has given a lasting bundle, and offers the others first.
The whole valley has not been run since. With a twentieth of its load and of its radio, 3 records were broken before and 4 are after, with completion too. The pass at hour 124 was nearly full there.

We also built completion for a fleet of one district, with a wait of two days. It mends the second story below, but its asks come too late for this valley.
It was withdrawn for a time, because with it the damage in `loose-write-behind-a-lost-place` broke `Dependencies`, as it does without it on 3 or 4 of that story's seeds 1 to 16.

Completion now runs in every fleet. In one district a shelter asks 48 hours after a record's last edit, and marks those asks as unhurried, so that they go after the asks of people who are waiting.
A run of the whole valley with it was cut at hour 50 of 240, so it is not known whether that valley now passes.

**Cost.** A vehicle rewrites the manifest of each lasting bundle that it gives to a phone hub. A shelter writes a row for each edited record that has a text, and walks its index once. Speed was not measured.

**Test.** The stories `same-edits-fill-a-hub-at-every-pass` and `long-edit-never-spreads-in-one-district`. No test plays the whole valley.

**The full run.** At `091b47fd`, `valley-100 --faults --seed 41` ends with 1 of 12,582 sampled records short of three shelters. At `88d4074` it was 6 of 12,580.

**The third attempt.** At `e25ab54a` that valley leaves 2 of 12,580. We traced a model of it with the same passes and faults, and a twentieth of the load, the radio, the records and the phones' disks (`--updates-per-day 15000 --pass-kbps 100 --records 1000 --handheld-mb 4`). It left 12 of 6,262.
In each, an edit from the west had only one chance to reach the east: the drone's pass of the camp with no laptop at hour 124. The other passes were full, or their vehicle lacked the edit, and an ask would have come too late. In that pass the drone sent no bundle at all.

- A lasting bundle of edits ranked last towards a phone, behind 164 KB of spare creates that went the other way. It now gains rank with age as it does towards a shelter, once for each phone.
- Creates that were passing through had most of the hub's share. Light bundles of edits now have a share of their own.
- The drone waited eight hours from a bundle's arrival before offering it to a phone. It now goes by the bundle's age.

Together these moved 92 KB of edits in that pass, and left 7 records broken. The three were not measured apart. The hub was then at the line at which it is full, which is what stands in the way: taking more would make it step down in the middle of the pass.
The times to find were the same. Of 7,429 bodies, 1,219 had not reached three shelters by the end, where 1,062 had not. The story is `old-edits-wait-behind-a-bridges-backlog`.
