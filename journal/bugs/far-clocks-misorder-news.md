# Clocks that are over 14 hours apart misorder news

Status: open

**How it showed.** It is a documented limit. A laptop that is two days fast logs "Alive", another then logs "Injured", and the first is given as the latest news. Both are listed, and a death is never outranked in this way.

**Cause.** The desk believes two devices' clocks when their times differ by more than 14 hours.

**Why it is open.** The two records are the same as those of true clocks, with the sightings two days apart. A reader could only doubt every such pair, so that last week's place would stay beside today's. We did not try that. A fix needs devices to measure each other's clocks when they meet.

**Test.** `known_bug_a_clock_that_is_two_days_fast_does_not_outrank_later_news` in `crates/lab/tests/desk/backdated.rs`.
