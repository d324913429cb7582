# A mark took a minute to reach a shelter that was in range

Status: fixed

**How it showed.** An independent test of the families' pages found it. The other kiosk gave the person's place meanwhile, and called its news current.

**Cause.** During a long contact, new writes were sealed only every 60 seconds.

**Fix.** A write that bears on a mark is sealed within a second, or within 12 seconds for a thin link.

**Cost.** Each early seal is a small segment. Its bytes were not measured.

**Test.** `a_mark_reaches_a_shelter_that_is_in_range_within_seconds` in `crates/replica/src/client/marks.rs`. The thin link has no test.
