# The same edits filled a phone hub at every pass, so others never crossed

Status: fixed

**How it showed.** `valley-100 --faults --seed 41` [again](valley-100-faults-leaves-records-partial.md) broke `WholeAtThree`, for 6 of 12,580 sampled records at 88d4074. We traced four of them through the history of the disks.

**Cause.** Each lacked an edit's text at the two eastern shelters, whose last contact with the rest is at hour 173. A drone had all four texts at hour 124, when it passed the camp with no laptop that joins the two routes.

- That camp's hub has a twentieth of its disk for what passes through. The drone offered lasting edits in the order of their streams. So it filled that room with the bundles that it had left at hour 92, which the hub had dropped since. The drone did not yet have every shelter's receipt for them.
- Nothing made up for a text that had failed to spread. Only the shelters of a divided fleet asked for the rest of their records.

**Fix.** A vehicle remembers which phone hubs it has given a lasting bundle, and offers the others first.
Shelters complete their records in any fleet. They ask two days after an edit's summary, plus the time for which heavy bundles rest at the present load, where a divided fleet had waited five days.

We built the second half first. In the same valley with a twentieth of the load and of the radio, it left all 3 broken records broken, since the asks come too late for that pass.

**Cost.** A shelter keeps a small row for each record with a recent edit of text, and walks its index once after the upgrade. With completion alone, that smaller valley's contacts moved 45.9 MB, where they had moved 45.7 MB. Speed was not measured.

**Test.** The stories `same-edits-fill-a-hub-at-every-pass` and `long-edit-never-spreads-in-one-district`. No test plays the whole valley.
