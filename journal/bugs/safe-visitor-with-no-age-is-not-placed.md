# The form does not say that a visitor with no age is given no place

Status: open

**How it showed.** An independent test in Chromium found this. A visitor filled in only the required fields of "I am safe". The kiosk then said "Ask at the
desk", as it does for the dead.

**Cause.** The kiosk withholds the place when the age is unknown, and the form neither requires an age nor warns of that.

**Fix.** None has been tried.

**Test.** The repository has no test for this.
