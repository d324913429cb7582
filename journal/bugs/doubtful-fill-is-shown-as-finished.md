# The Drive page shows a doubtful fill as a success

Status: open

**How it showed.** An independent test in Chromium found this. A fill with the drive unplugged from its usual folder, or with a damaged file on it, ended in a
green "Finished". Only the last line gave the doubt.

**Cause.** It has not been traced in the code.

**Fix.** None has been tried.

**Test.** The repository has no test for this.
