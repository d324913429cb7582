# A wiped phone that was restarted daily never stopped waiting for lost text

Status: fixed

**How it showed.** An independent tester read it from the code, and a story confirmed it. A wiped phone tells its session "catching up" for up to a day, for a record whose text has not come back. With a restart every 12 hours and text that is gone for good, that never ended.

**Cause.** The day was counted from the last start.

**Fix.** The deadline is kept on disk, in running time. Each restart brings it [up to 15 minutes](quick-restarts-end-the-wait-for-own-text.md) nearer, since a stop can lose that much of the count.

**Cost.** One new row. An older folder starts its day at the upgrade.

**Test.** The story `wait-for-lost-text-ends-despite-restarts` in `crates/lab/tests/stories/mended`.
