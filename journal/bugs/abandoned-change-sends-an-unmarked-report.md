# Leaving a change unfinished sends the report without its mark

Status: open

**How it showed.** An independent test in Chromium found this. A visitor who was offline pressed Change, ticked "do not disclose", and tapped another heading or
opened a second tab. Back in range, the phone handed in the unmarked version.

**Cause.** It has not been traced in the code.

**Fix.** None has been tried.

**Test.** The repository has no test for this.
