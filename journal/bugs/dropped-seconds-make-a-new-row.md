# A time that had lost its seconds made a new row

Status: open, partly fixed

**How it showed.** An independent tester, a model, imported a list with `14:30:15`, and then the same list with `14:30`, as a spreadsheet saves it. A dead man was counted twice. An old stocktake became a new one in the same way.

**Cause.** The seconds were part of a row's key, and of the test for whether two counts are one stocktake.

**Fix.** The key stays as it was, so that release 0.3.0 and this one know each other's rows. A row whose time has seconds, or is midnight, also gets an alias for its coarser time, as a `same/…` link, and is looked up by both. Rows that 0.3.0 imported have no alias. For a death that is not found otherwise, the import tries the key of each second of its minute. Two counts are one stocktake if one time is the other without its seconds.

**What is left.** A living person whom 0.3.0 imported with seconds is still added again by a copy without them, as a second entry that says the same.

**Cost.** One more short field for a row with seconds, and 59 more keys to look up for a new death with a time to the minute. In three alternate runs on a busy machine, importing 5,000 such deaths took the device 6.7 to 7.3 s of CPU, against 2.0 to 2.1 s in release 0.3.0. For 5,000 living people it was 2.2 to 2.4 s against 1.9 to 2.1 s, which includes other changes to imports. Trying each second for everybody would thus triple the cost of a list, so it is kept for the dead.

**Test.** The tests of lists and stocktakes that have lost their seconds, in `crates/lab/tests/desk/deaths.rs`. The key in the test of 0.3.0 was taken from that release's own import. `known_bug_…` in that file shows what is left.
