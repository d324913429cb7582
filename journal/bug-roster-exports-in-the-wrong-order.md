# An earlier roster export can undo a later one after a restore or a fast clock

Status: open, not tried

**How it showed.** In an independent test of the imports, an earlier export was imported after a later one, and put a guest back in an old bed. Either the source's clock had been fast at
the earlier change, or the source had been restored in between.

**Cause.** Exports are ordered by counts of updates and by clocks, and [neither survives both faults](bug-roster-export-after-a-restore-is-refused.md). The case of the fast clock came with that fix.

**Fix.** None yet. An export would have to say which of its shelter's disks it came from.

**Test.** None.
