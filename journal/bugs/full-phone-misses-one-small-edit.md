# A phone that is full of its own records misses one small edit for good

Status: open, not reproduced

**How it showed.** A hostile world broke `Identical`, as it does on 0.3.0. A phone of 468 KB edits another phone's record, fills its disk with its own writes, and moves to a camp with no laptop. The other phone edits the record's status at about the same time.
After 37 hours of healing, the first phone still shows two of the record's three updates, with the true age of its news. Nothing is lost.

**Cause.** It was not traced in the code. We only varied the story.

| change | result |
| --- | --- |
| The phone has 520 KB, 600 KB, 1 MB or 2 MB, or does not move | Passes |
| Healing goes on three times as long | Fails |
| The phone then fetches the record, or returns to its laptop's camp | Fails |
| The phone then releases its other records | Passes |

So the phone probably has no room for a refresh, as when [others' edits outgrow its disk](blind-edit-exception-is-wider.md), and the same remedy works. It has its own file because the edit that we saw missing is one short value, and we did not find what fails to fit.

**Fix.** None was made for it. The story passes since a phone compresses its texts before it refuses a write, which only changes how much room is left. It did not fail again with any of 41 capacities or 31 sizes of text. Release some records, or give the phone more `capacity`.

**Test.** The story `full-phone-misses-one-small-edit` now passes, so no test shows the bug.
