# `take` calls a good drive empty when given its inner folder

Status: open

**How it showed.** An independent test in Chromium found this. Given the folder `floodline-drive` in place of the drive's top, the Drive page said that there
was nothing of Floodline's there, and advised a fill.

**Cause.** It has not been traced in the code.

**Fix.** None has been tried.

**Test.** The repository has no test for this.
