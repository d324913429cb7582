# Old passwords opened a folder after a drive had corrected its accounts

Status: fixed

**How it showed.** On an older disk, the desk refused a leaked and a removed password, and both still opened the folder. It was found by an independent tester, a model.

**Cause.** A restore changed only the store.

**Fix.** The vault notes which version of an account each password belongs to. After each start, change and restore, a password whose version the store has retired is withdrawn.

**What it cost.** If that leaves no password, a restart needs the fleet's key until a caseworker has signed in. `status` says so.

**Test.** `a_drive_that_corrects_the_accounts_also_corrects_the_passwords_that_unlock` and `a_start_withdraws_a_password_that_a_kill_has_left_behind` in `crates/cli/tests/cli/accounts.rs`.
