# Deleting a report that staff have accepted seems to work

Status: open

**How it showed.** An independent test in Chromium found this. The answer to "I am safe" was lost, and staff accepted the report. The visitor deleted the draft
and reconnected. The page did not say that it was too late, and the kiosk still showed her.

**Cause.** It has not been traced in the code.

**Fix.** None has been tried.

**Test.** The repository has no test for this.
