# A reload loses a visitor's unsent report

Status: open

**How it showed.** An independent test in Chromium found this. A visitor typed a report, lost the network and reloaded the page. The form was empty.

**Cause.** `crates/desk/assets/visit.js` stores a draft only when the form is submitted.

**Fix.** None has been tried.

**Test.** The repository has no test for this.
