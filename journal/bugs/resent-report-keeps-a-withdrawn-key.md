# A report that is deleted and sent again never reaches the tray

Status: open

**How it showed.** An independent test in Chromium found this. The shelter's answer to a report was lost. Offline, the visitor pressed Change, Delete and Send.
The page later said "Handed in", and the tray was empty.

**Cause.** The new report has the key of the one that was withdrawn.

**Fix.** None has been tried.

**Test.** The repository has no test for this.
