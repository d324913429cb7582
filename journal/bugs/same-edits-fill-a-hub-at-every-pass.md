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
