# `protect` reported a protection that the folder did not have

Status: fixed

**How it showed.** With a volunteer's name it said that the password unlocked the device, which stayed unprotected. Beside a keystore it did not say that no password would be asked for. Both were found by an independent tester, a model.

**Cause.** The message was fixed text, and the desk skipped a volunteer's password in silence.

**Fix.** It refuses a volunteer, on a running or a stopped device. It reads the folder's protection afterwards, and says what the next start will ask for.

**What it cost.** Nothing.

**Test.** `protect_refuses_a_volunteer_and_says_what_the_next_start_will_ask` in `crates/cli/tests/cli/accounts.rs`.
