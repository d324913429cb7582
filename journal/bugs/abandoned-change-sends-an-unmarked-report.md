# Leaving a change unfinished sends the report without its mark

Status: fixed

**How it showed.** An independent test in Chromium found this. A visitor who was offline pressed Change, ticked "do not disclose", and tapped another heading or
opened a second tab. Back in range, the phone handed in the unmarked version.

**Cause.** Only the open tab knew that the draft was being changed. Closing the form gave the change up.

**Fix.** A change is stored as it is typed. Nothing is sent until the visitor presses Send, and the earlier version is withdrawn meanwhile. See [the design and its cost](../visitors.md#one-identity-and-an-order-of-versions).

**Test.** `an_unfinished_change_keeps_its_mark_and_takes_the_unmarked_version_back` in `crates/lab/tests/desk/visitors_drafts.rs`.
