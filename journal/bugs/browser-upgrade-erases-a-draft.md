# Upgrading the browser's database could erase an unsent report

Status: fixed

**How it showed.** An independent test in Chromium found it. A draft that had been deleted during a change and then sent was gone, on 2 of 8 phones.

**Cause.** The withdrawal and the draft went under one key, and whichever sorted last won.

**Fix.** Nothing takes the place of unsent words.

**Test.** `drafts_that_an_earlier_page_stored_are_still_sent` in `crates/lab/tests/desk/visitors_drafts.rs` has such a pair.
