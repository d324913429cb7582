# Five attempts at the bugs that heavy damage leaves

[The patch](order-after-heavy-damage.patch) applies to commit `12e8f139`. Each attempt is behind a name in the environment variable `TRY`, so that one build compares them. `own-writes` and `traces` have since been kept, and `in-place` with a real bound.
Each was run against the 100 tests under `repair::` in `floodline-replica`, one of which the patch adds.

| `TRY` | bug | rule | result |
| --- | --- | --- | --- |
| `own-writes` | [A new write overtakes a lost one](../bugs/write-overtakes-its-writers-lost-write.md) | A repaired device's writes depend on its own lost writes too, except those that it made while alone | The bug's test and the added one show the right order, and no other test changes |
| `receipts` | The same | A shelter's writes depend on its own lost positions for which another disk has given a receipt | Both tests still show the wrong order. The cause was not traced |
| `person` | [A truncated device shows less than its past](../bugs/truncated-shelter-shows-older-than-its-past.md) | If the intact rows cannot tell what was shown, only `carry-on` ends the wait | One expected failure of that kind is cured, but 4 tests of ordinary catching up fail. Both open stories still break `Dependencies` |
| `traces` | The related gap in that file | A disk with no trace of other devices is not trusted if its state and its notices were both damaged | No test changes. Both open stories still break `Dependencies`, even together with `person` and `own-writes` |
| `in-place` | [A salvaged segment needs room](../bugs/salvaged-segment-needs-room.md) | A phone or vehicle moves the segment if it has an eighth of its size free | The bug's test passes, and no other test changes. Asking the budget for no bytes at all did not help, since the disk is already inside its reserve |

With `own-writes`, `traces` and `in-place` together, 230 hostile worlds (`--harm two-losses`, seeds from 7000000) kept every promise. Of the 50 other stories that damage a disk, 49 were played without error and one ran out of time on a busy machine.
