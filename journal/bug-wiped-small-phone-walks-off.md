# A very small phone that is wiped, and leaves its camp at once, goes on catching up

Status: open, not tried

**How it showed.** In a story that was cut down from hostile world 98016734. A phone of 1.2 MB leaves between 3 and 12 seconds after it is wiped. After 37 hours of trucks' passes, its own records still read as "catching up". The story did not fail in this way at 1ad71c5.

**Cause.** Not fully traced. The phone has been told which records it wrote, and never gets copies of them.

**Test.** `crates/lab/tests/stories/open/wiped-small-phone-walks-off.story`, which is expected to fail.
