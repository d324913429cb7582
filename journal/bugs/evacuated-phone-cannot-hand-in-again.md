# A report that a destroyed camp had received was stuck on its phone

Status: fixed

**How it showed.** An independent test in Chromium found it. At another camp, the page said that it had been handed in, and offered nothing.

**Cause.** Only unsent drafts were checked for being another shelter's.

**Fix.** A receipt says so too while the phone has the copy, and has the button "Send it here instead". Its translations are model-made.

**Test.** `a_report_that_a_lost_camp_had_can_be_handed_in_at_another` in `crates/lab/tests/desk/visitors_drafts.rs`.
