# About a hundred quick restarts ended a wiped phone's day of "catching up" in seconds

Status: fixed

**How it showed.** An independent test of [an earlier fix](wait-for-own-text-starts-again.md), on plain processes. A wiped phone was stopped and started 100 times in 14 seconds. Its session then read its own reports as partial, though their text was safe and had had no chance to come.

**Cause.** Each start took 15 minutes off the wait, which is the most that a run can leave uncounted, however short the run had been.

**Fix.** While it waits, a device saves its running time after 1, 2, 4 seconds and so on, up to 15 minutes. A start is charged only for the interval in which the last run ended, which is never more than that run's length, or a second.

**Cost.** About 11 more syncs after each start, during that day. Two new rows.

**Test.** `quick_restarts_do_not_use_up_the_day_of_catching_up` in `crates/replica/src/client/shown.rs`, which fails without the fix.
