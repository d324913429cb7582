# A fast clock made a silent camp's news look fresh

Status: fixed

**How it showed.** A camp whose clock was 12 hours fast was said to have sent news 0 seconds ago, long after it fell silent. It
was found by an independent check of the documents' claims.

**Cause.** The writer's time was believed, and a negative age became zero.

**Fix.** Entries that arrive with a date in the future are stored as undated, so that they are not believed once that date has
passed. A camp's news has `clock_suspect`. A clock that is fast by less than the journey took cannot be noticed.

**Test.** `a_fast_clock_does_not_freshen_a_silent_camp` in `crates/lab/tests/lab/requests.rs`.
