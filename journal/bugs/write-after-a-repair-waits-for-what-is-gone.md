# A repaired phone's write in a new session is held back for an update that is gone

Status: open

**How it showed.** Hostile world 882299 broke `Arrives`, `Running` and `Identical`. Cut down, it has two losses in a camp of two phones: one is damaged, and the other is wiped. The damaged phone's next edit reaches a shelter, which never shows it. `d0c3401` passes.

**Cause.** It has not been traced. The likely cause is that [a write after a repair now depends on what the phone had shown](write-after-a-repair-forgets-what-was-shown.md), even in a new session, and here that is gone everywhere.
The checker ends a device's past with its session, so it expects the write to be shown. If that is the cause, the phone keeps the promise of order, and either it or the checker must change.

**Effect.** The write is kept, on several disks. `floodline held-back` at a shelter is the remedy for such writes, though we have not tried it on this story.

**Test.** The story `write-after-a-repair-waits-for-what-is-gone`, in `crates/lab/tests/stories/open`, is expected to fail.
