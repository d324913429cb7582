# A drive leaves out the reports in the tray

Status: open

**How it showed.** An independent test in Chromium found this. A visitor's report was waiting in the tray when a drive was filled, and `fill` called the drive
complete. After a wipe and a `take`, the tray was empty, and the visitor's phone had dropped its copy.

**Cause.** Until staff accept it, a report is only on that laptop, and is in no backup.

**Fix.** None has been tried.

**Test.** The repository has no test for this.
