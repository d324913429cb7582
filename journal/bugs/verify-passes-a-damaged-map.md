# `verify` called a folder sound when its map or a key was damaged

Status: fixed

**How it showed.** An independent test of damage flipped a bit in `districts`, `device.key` and `spare.key` in turn, and `verify` exited 0 each time.

**Cause.** It read those files as a starting device does, which forgives all three.

**Fix.** It reports damage to each, and `--repair` mends one key from the other.

**Test.** `verify_reports_a_damaged_key_or_map_and_mends_the_key` in `crates/cli/tests/cli/keys.rs`.
