# An export replaced the last one before it was on the disk

Status: fixed

**How it showed.** A trace of `floodline export` showed a rename with no sync, so a drive that was pulled out could have had neither file. It was found by an independent test of the clients.

**Cause.** The command did not sync its draft.

**Fix.** It syncs the draft before the rename, and the folder after it.

**Cost.** An export to a file waits for two syncs.

**Test.** `an_export_that_cannot_be_synced_leaves_the_last_one` in `crates/lab/tests/desk/sheets.rs`.
