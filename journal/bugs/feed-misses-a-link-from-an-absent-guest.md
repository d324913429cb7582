# The PFIF feed misses a link from a guest whose roster has not arrived

Status: open

**How it showed.** An independent tester, a model, wrote a guest's link to a report on a roster of which the shelter had no copy. A whole export gave the report a later version, and the feed did not. Only the version and `source_date` were seen to differ. This is a regression: 0.3.0 built everybody at each request.

**Cause.** `trace` in `crates/desk/src/exchange/feed/mod.rs` follows only the guests who have a value, and such a guest has only marks.

**What is left.** All of it, and no fix has been tried. A request from 1970 mends a follower.

**Test.** There is none yet.
