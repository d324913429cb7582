# A desk that was left signed in gave away its account

Status: fixed

**How it showed.** Whoever found it could set a new password, or make an account of their own. It was found by an independent test
of security.

**Cause.** The staff page asked for no password but the new one.

**Fix.** Adding an account or setting a password in a browser takes the signed-in person's own password.

**Test.** `a_desk_that_was_left_signed_in_gives_no_new_password` in `crates/cli/tests/cli/strangers.rs`.
