# After a shelter was put back from a backup, importers ignored its news

Status: fixed

**How it showed.** In an independent test of the fixes to the desk, a shelter on an older copy of its folder logged a death. The importer called it already here.

**Cause.** [The fix](pfif-revised-goes-backward.md) that orders one shelter's exports by their number of updates assumed that the number never falls.

**Fix.** The number counts only if it agrees with the times at which the two were exported. Otherwise the time of the last change decides.

**Test.** `news_that_is_written_on_an_older_disk_reaches_an_importer` in `crates/lab/tests/desk/pfif.rs`.
