# A silent name server held up the desk

Status: fixed

**How it showed.** With 20 peers listed by name, checking one password took 48 seconds. It was found by an independent test of the
network.

**Cause.** Look-ups shared four threads with the hashing of passwords.

**Fix.** Each look-up has its own thread, and a peer keeps its last address while look-ups fail.

**Test.** `a_silent_name_server_does_not_hold_up_passwords` in `crates/cli/tests/cli/running.rs`.
