# A phone that was declared lost does not say so

Status: open

**How it showed.** An independent test in Chromium found this. Such a phone turned up and wrote. Its status did not mention the ruling, and the desk showed it
as both "Lost" and "In range".

**Cause.** It has not been traced in the code.

**Fix.** None has been tried.

**Test.** The repository has no test for this.
