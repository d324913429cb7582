# A phone that restarts between passes never hands over a lost neighbour's sighting

Status: fixed

**How it showed.** An independent test on real processes restarted the holder between six tours, and the sighting never left it.

**Cause.** The holder waited for two passes an hour apart, and kept the first only in memory.

**Fix.** The wait is one of the stored `Waits`.

**Cost.** One small row.

**Test.** `a_copy_is_handed_over_only_for_a_missing_writer_and_dropped_once_custodied`, which now restarts the holder before each step.
