# Three small faults of the Drive page and of invitations

Status: open

**How it showed.** An independent test in Chromium found these. Enter in the Drive page's field runs Fill, even for somebody who means to restore. That page
forgets the last backup at a restart. An invitation's minutes are said to run from 0, and 0 is refused.

**Cause.** They have not been traced in the code.

**Fix.** None has been tried.

**Test.** The repository has no test for this.
