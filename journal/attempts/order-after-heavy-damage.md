# Five attempts at the bugs that heavy damage leaves

[The patch](order-after-heavy-damage.patch) applies to commit `12e8f139`. Each attempt is behind a name in the environment variable `TRY`, so that one build compares them. None was kept.
Each was run against the 100 tests under `repair::` in `floodline-replica`, one of which the patch adds.

| `TRY` | bug | rule | result |
| --- | --- | --- | --- |
| `own-writes` | [A new write overtakes a lost one](../bugs/write-overtakes-its-writers-lost-write.md) | A repaired device's writes depend on its own lost writes too, except those that it made while alone | The bug's test and the added one show the right order, and no other test changes |
| `receipts` | The same | A shelter's writes depend on its own lost positions for which another disk has given a receipt | Both tests still show the wrong order. The cause was not traced |
| `person` | [A truncated device shows less than its past](../bugs/truncated-shelter-shows-older-than-its-past.md) | If the intact rows cannot tell what was shown, only `carry-on` ends the wait | One expected failure of that kind is cured, but 4 tests of ordinary catching up fail. Both open stories still break `Dependencies` |
| `traces` | The related gap in that file | A disk with no trace of other devices is not trusted if its state and its notices were both damaged | No test changes. Both open stories still break `Dependencies`, even together with `person` and `own-writes` |
| `in-place` | [A salvaged segment needs room](../bugs/salvaged-segment-needs-room.md) | A phone or vehicle moves the segment if it has an eighth of its size free | The bug's test passes, and no other test changes. Asking the budget for no bytes at all did not help, since the disk is already inside its reserve |

With `own-writes`, `traces` and `in-place` together, 230 hostile worlds (`--harm two-losses`, seeds from 7000000) kept every promise. Of the 50 other stories that damage a disk, 49 were played without error and one ran out of time on a busy machine.

`own-writes` is the one to finish. Its cost has not been measured: if a write that was made in company is lost before any peer has it, every later write of that device should be held back until `floodline carry-on`. That needs a story of its own, and the sweep of 2,000 worlds.
`in-place` spends the reserve that protects commits, and its eighth is a guess at how much the log's other rows grow. It needs a real bound.

Nothing new was tried for [the write on a twice-damaged truck](../bugs/whole-write-stays-on-a-damaged-truck.md) or [writes behind a lost update](../bugs/writes-behind-a-lost-update-stay-put.md). The simulator's truncation takes the last tables first, and `Pasts` is the last. A second copy in an earlier table could pass the story for that reason alone.
