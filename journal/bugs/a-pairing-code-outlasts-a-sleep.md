# A pairing code outlasted a night's sleep

Status: fixed

**How it showed.** An independent tester, a model, paired a browser with a ten-minute code after the laptop had slept for ten hours.

**Cause.** The code was timed by `Instant`, which stops during a sleep.

**Fix.** It is timed by `boot_clock`.

**Cost and limits.** None.

**Test.** `a_pairing_code_is_timed_by_a_clock_that_counts_sleep` in `crates/desk/src/browsers/mod.rs`.
