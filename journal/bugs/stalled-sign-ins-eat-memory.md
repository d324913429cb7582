# Sign-ins that were never finished took unbounded memory

Status: fixed

**How it showed.** Each of 300 stalled requests held 2 MB. It was found by an independent test of security.

**Cause.** Public forms had the default limit on their size.

**Fix.** They are limited to 16 KB, and connections are bounded.

**Test.** `a_sign_in_is_small` in `crates/cli/tests/cli/strangers.rs`.
