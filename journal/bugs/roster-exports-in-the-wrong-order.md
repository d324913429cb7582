# An earlier roster export can undo a later one after a restore or a fast clock

Status: fixed

**How it showed.** In an independent test of the imports, an earlier export was imported after a later one, and put a guest back in an old bed. Either the source's clock had been fast at
the earlier change, or the source had been restored in between.

**Cause.** Exports are ordered by counts of updates and by clocks, and [neither survives both faults](roster-export-after-a-restore-is-refused.md). The case of the fast clock came with that fix.

**Fix.** A guest's `version` names the shelter, and the time at which it first exported that version of the roster, [by a clock that never runs backwards](export-after-a-clock-is-put-right.md). One rule now orders a shelter's exports of people and of rosters.

**Cost.** A `version` is about 14 characters longer, and a shelter keeps one small row for each roster that it has exported. The first export of 1,000 rosters took 2.8 s, where it took 0.04 s (one run, on a busy machine).

**Test.** `exports_keep_their_order_when_a_fast_clock_is_put_right` and `an_export_from_before_a_restore_leaves_a_later_one` in `crates/lab/tests/desk/sheets.rs`.
