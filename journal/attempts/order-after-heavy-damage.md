# Five attempts at the bugs that heavy damage leaves

Each attempt was behind a name in the environment variable `TRY`, so that one build compared them. `traces` has since been kept, and `in-place` with a real bound. [The patch](order-after-heavy-damage.patch) now has only `own-writes`, finished.
Each was run against the 100 tests under `repair::` in `floodline-replica`, one of them new.

| `TRY` | bug | rule | result |
| --- | --- | --- | --- |
| `own-writes` | [A new write overtakes a lost one](../bugs/write-overtakes-its-writers-lost-write.md) | A repaired device's writes depend on its own lost writes too, except those that it made while alone | The bug's test and the added one show the right order, and no other test changes |
| `receipts` | The same | A shelter's writes depend on its own lost positions for which another disk has given a receipt | Both tests still show the wrong order. The cause was not traced |
| `person` | [A truncated device shows less than its past](../bugs/truncated-shelter-shows-older-than-its-past.md) | If the intact rows cannot tell what was shown, only `carry-on` ends the wait | One expected failure of that kind is cured, but 4 tests of ordinary catching up fail. Both open stories still break `Dependencies` |
| `traces` | The related gap in that file | A disk with no trace of other devices is not trusted if its state and its notices were both damaged | No test changes. Both open stories still break `Dependencies`, even together with `person` and `own-writes` |
| `in-place` | [A salvaged segment needs room](../bugs/salvaged-segment-needs-room.md) | A phone or vehicle moves the segment if it has an eighth of its size free | The bug's test passes, and no other test changes. Asking the budget for no bytes at all did not help, since the disk is already inside its reserve |

With `own-writes`, `traces` and `in-place` together, 230 hostile worlds (`--harm two-losses`, seeds from 7000000) kept every promise. Of the 50 other stories that damage a disk, 49 were played without error and one ran out of time on a busy machine.

## What `own-writes` costs

With the patch, the bug's test and the story `truncated-phone-writes-without-its-past` pass, and the 51 other stories that damage a disk end as before.
The patch's second test plays the cost. A laptop loses an edit that it made with a peer in range, and that the peer never got. No other shelter shows its later writes until somebody runs `floodline carry-on`.

Hostile world 895 breaks `Arrives`, `Identical`, `WholeAtThree` and `Running` with the patch, and keeps every promise without it. A shelter there edits a record just before its only phone leaves and its disk is truncated. We take that edit to be what its later writes wait for, but did not trace it.
The checker leaves a repaired device's own writes out of the past that it remembers (`Repairs`), so it demands that those later writes arrive. Keeping the rule therefore needs a checker that demands their order and allows that wait, and a review of that change.

A narrower rule has since been kept: a write depends on a lost one only if a peer is known to have had it. `receipts` tried that, and failed because a repair drops the receipts first.
