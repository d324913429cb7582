# A reload loses a visitor's unsent report

Status: fixed

**How it showed.** An independent test in Chromium found this. A visitor typed a report, lost the network and reloaded the page. The form was empty.

**Cause.** `crates/desk/assets/visit.js` stores a draft only when the form is submitted.

**Fix.** It is stored as it is typed, and put back in its form when the page opens. See [the design and its cost](../visitors.md#one-identity-and-an-order-of-versions).

**Test.** `enter_sends_nothing_and_a_reload_keeps_what_was_typed_and_ticked` in `crates/lab/tests/desk/visitors_drafts.rs`.
