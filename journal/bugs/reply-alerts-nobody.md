# A reply alerted nobody

Status: fixed

**How it showed.** The camp that had asked had no entry in the case. It was found by an independent test of casework at the desk.

**Cause.** It was addressed only to camps with entries.

**Fix.** [Recipients are worked out on reading](message-read-elsewhere-is-never-shown.md).

**Test.** `a_reply_reaches_the_camp_that_asked` in `crates/lab/tests/desk/announcing.rs`.
