# A write stays saved when its third holder has only its first place

Status: fixed

**How it showed.** An independent test found that hostile world 140000938 (`--tiny-disks`) broke `Running`. A laptop's writes were whole on three disks, and it called them only saved for good. The fleet had one shelter, and its phones were full.

**Cause.** A write can be placed twice, and its writer remembers one place. A hub also looks for receipts at the write's other places, but it knew only those that its log lists as repeats.
Here the writer remembered the repeat, and the phones had filled up on the first places.

**Fix.** In a fleet with fewer than three shelters, a hub reads its log for the first place of an unmarked write that is awaited only at repeats (`unawaited_first_places`). In a larger fleet, every place gets three holders in the end.

**Cost.** In such a fleet, a hub reads that writer's latest slices once more after writes have been placed twice. We have not measured that.

**Test.** `crates/lab/tests/stories/mended/third-holder-has-only-the-first-place.story` fails without the fix.
