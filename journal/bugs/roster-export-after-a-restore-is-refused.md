# Another fleet's newest roster export was refused after a restore

Status: fixed

**How it showed.** In an independent test of the last fixes to imports, a laptop went back to a backup and moved a guest. Another fleet left the row out as being from an earlier export.

**Cause.** [Exports were ordered](earlier-roster-export-undoes-a-later-one.md) only by the number of the roster's updates, which falls with a restore.

**Fix.** A guest's `version` also says when they last changed. A row with fewer updates is applied if that time is later than the last import's.

**Cost.** A `version` is 11 characters longer. If a change was made by a clock that is behind that of the change before it, the earlier export can undo it, when the two are imported in the wrong order.

**Test.** `a_move_that_is_made_on_an_older_disk_reaches_another_fleet` in `crates/lab/tests/desk/sheets.rs`.
