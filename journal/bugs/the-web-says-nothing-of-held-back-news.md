# The web said nothing of held-back news

Status: fixed

**How it showed.** An independent tester, a model, had a shelter hold a death back. The kiosk warned of that, and the web said only "Seen alive".

**Cause.** The answer to a search from outside dropped the search's coverage.

**Fix.** The answer and the page say if news is held back or the device keeps only some records, and give the age of each camp's news. They name no device.

**Cost and limits.** The answer has a further field. The new sentences' translations are model-made.

**Test.** `the_page_says_what_the_search_did_not_cover` in `crates/desk/src/pages/outside/page.rs`.
