# "Catching up" never ended on a phone that was restarted every 15 minutes

Status: fixed

**How it showed.** The project's second checker found that a wiped phone which edited a record with no copy said "catching up" for it until it met a hub, if it never ran for 15 minutes together.

**Cause.** It waits a day of running time for a copy, and saves its count of that only every 15 minutes.

**Fix.** Each start in that day counts as [up to 15 minutes](quick-restarts-end-the-wait-for-own-text.md).

**Test.** The story `a-day-of-short-runs` in `crates/lab/tests/stories/mended`.
