# Strangers hid a likely match

Status: fixed

**How it showed.** With 100 other Michaels, a search for Michael Morison missed Michael Morris, so the family was not told, and the kiosk missed his death. Another search said `more: false` with a match unread. It was found by an independent test of the clients.

**Cause.** A search scored only 40 spare candidates, and a short result was taken for the end.

**Fix.** The name index says whether it left any unread, and reads up to 1,000 more while too few names agree. Such searches are slower (not measured).

**Test.** `a_likely_match_is_found_behind_strangers` and `a_short_page_is_not_taken_for_the_last` in `crates/replica/src/index/coverage_tests.rs`.
