# A phone that had sent anything could not open the page out of range

Status: fixed

**How it showed.** An independent test in Chromium found it. The browser gave its error page.

**Cause.** A successful POST makes a browser drop its copy of that address.

**Fix.** The script posts to `/visit?send`.

**Test.** `the_page_opens_out_of_range_after_something_has_been_handed_in` in `crates/lab/tests/desk/visitors_drafts.rs`.
