# A forged session token disabled the desk

Status: fixed

**How it showed.** One made-up cookie made every later reply carry a token too large for any client, even after a restart. It was
found by an independent test of security.

**Cause.** The device added whatever a token claimed to what it had shown itself.

**Fix.** Tokens are bounded and carry a tag from the device's key. One without a good tag can only make its own client wait.

**Cost.** Eight bytes in each token.

**Test.** `a_forged_session_token_changes_nothing_on_the_device` in `crates/cli/tests/cli/strangers.rs`.
