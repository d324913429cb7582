# Deleting a report that staff have accepted seems to work

Status: fixed

**How it showed.** An independent test in Chromium found this. The answer to "I am safe" was lost, and staff accepted the report. The visitor deleted the draft
and reconnected. The page did not say that it was too late, and the kiosk still showed her.

**Cause.** The tray did not remember that it had accepted a draft, and gave every deletion the same answer.

**Fix.** It remembers, and the page says that it is too late. A late change enters the tray as a correction. See [the design and its cost](../visitors.md#one-identity-and-an-order-of-versions).

**Test.** `a_visitor_is_told_when_it_is_too_late_to_delete` and `a_mark_that_comes_after_acceptance_is_put_before_staff_and_the_visitor_is_told` in `crates/lab/tests/desk/visitors_drafts.rs`.
