# A wiped laptop said "catching up" for good

Status: fixed

**How it showed.** An independent test on plain processes found that a laptop which had once lost power just after a read, and was later wiped, never answered its client again, though it had back all that it had shown.

**Cause.** To spare reads a sync, a shelter saved what it had shown 5 seconds late. After a power cut in between, it took its whole log as shown, and put that in its session tokens.

**Fix.** A shelter saves what it has shown before it answers, as a handheld does.

**Cost.** A shelter's read costs a sync whenever it shows an update that is new to its past.

**Test.** The story `crates/lab/tests/stories/mended/laptop-loses-power-after-a-read.story`, which fails at `0d8df1a`.
