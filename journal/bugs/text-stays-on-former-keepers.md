# A report's text stays on three phones after its shelter and its truck are lost

Status: fixed

**How it showed.** `valley-100 --faults`, generated with seed 41, broke `Remade` and `WholeAtThree`. So did the same valley with a fifth of the load and of the radio, which we traced. Vehicles passed the camp for days with nothing to carry.

**Cause.** Nobody had declared the shelter lost, so its receipt stood. The three phones that held the text were no longer keepers, and their hub left the text to them. But a member linked to a vehicle only for a parcel that no shelter had pledged.

**Fix.** A member also links for a parcel that has not reached three sites, that its hub has not pledged, and that has not moved for a day.

**Test.** The story `former-keepers-outlive-their-shelter-and-its-truck`.

**A second cause.** The smaller valley, with its reads left out, now passes. The full one passes `Remade`, and breaks `WholeAtThree` for 1 record of 12,580, down from 210. One edit's text left that camp at hour 112,
at the fourth pass after its shelter was lost. It reached the next route at hour 176, and that route's truck had made its last call there at hour 169. A later write from that camp left at the first pass, because no shelter had it, and so it was urgent.
A phone whose hub is no shelter now routes a bundle in the same way if only its own camp's shelter has pledged it. The test is `text-leaves-at-once-when-its-only-shelter-is-gone`.
The full valley then passed `check` in one run. That build also had other changes to routing, so the run does not show which of them was needed.
