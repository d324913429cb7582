# The daily backup called a running laptop locked

Status: fixed

**How it showed.** `drive fill` on a protected laptop advised `floodline unlock`, which did nothing. It was found by an independent tester, a model.

**Cause.** The command reads the folder with a key of its own, and printed the error of a device that waits for its key.

**Fix.** At a terminal it asks for a name and a password. In a script it says to add `--unlock-as`.

**What it cost.** Nothing.

**Test.** `a_backup_of_a_running_laptop_asks_for_a_password_and_does_not_call_it_locked` in `crates/cli/tests/cli/accounts.rs`.
