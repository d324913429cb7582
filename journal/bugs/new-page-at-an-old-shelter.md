# The new page sent nothing to a shelter that had not been upgraded

Status: fixed

**How it showed.** An independent test in Chromium found it. The draft waited, and vanished from view once the phone had cached the old page.

**Cause.** The script waited for a header that 0.2.0 does not send.

**Fix.** It takes any shelter's answer, and sends in the form that 0.2.0 knows. The old page still cannot show unfinished words or store drafts on such a phone, until the new page is back.

**Test.** `a_shelter_that_gives_no_name_is_sent_drafts` in `crates/lab/tests/desk/visitors_drafts.rs`.
