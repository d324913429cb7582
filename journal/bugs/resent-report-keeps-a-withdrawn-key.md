# A report that is deleted and sent again never reaches the tray

Status: fixed

**How it showed.** An independent test in Chromium found this. The shelter's answer to a report was lost. Offline, the visitor pressed Change, Delete and Send.
The page later said "Handed in", and the tray was empty.

**Cause.** The new report has the key of the one that was withdrawn.

**Fix.** Words that stay in a form after Delete make a new draft. See [the design and its cost](../visitors.md#one-identity-and-an-order-of-versions).

**Test.** `a_draft_that_is_deleted_during_a_change_and_then_sent_reaches_the_tray` in `crates/lab/tests/desk/visitors_drafts.rs`.
