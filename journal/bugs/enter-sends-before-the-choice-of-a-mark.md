# Enter sends "I am safe" before the choice of "do not disclose"

Status: open

**How it showed.** An independent test in Chromium found this. Enter in an earlier field handed the form in unmarked, with no way to take it back. Once staff
accepted it, the kiosk gave the place.

**Cause.** It has not been traced in the code.

**Fix.** None has been tried.

**Test.** The repository has no test for this.
