# The form does not say that a visitor with no age is given no place

Status: fixed

**How it showed.** An independent test in Chromium found this. A visitor filled in only the required fields of "I am safe". The kiosk then said "Ask at the
desk", as it does for the dead.

**Cause.** The kiosk withholds the place when the age is unknown, and the form neither requires an age nor warns of that.

**Fix.** The form says so beside the age. The kiosk's rule stays, since it protects children.

**Test.** `enter_sends_nothing_and_a_reload_keeps_what_was_typed_and_ticked` in `crates/lab/tests/desk/visitors_drafts.rs`.
