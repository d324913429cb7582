# A removed volunteer became an administrator

Status: fixed

**How it showed.** A change of password that overlapped the removal made the account again, with no role, in 17 of 18 tries. An overlapping sign-in put a removed password back among those that unlock, or outlasted a new password. All were found by an independent tester, a model.

**Cause.** The check of a password, the change of the account and the change of the vault were separate steps. No role meant administrator.

**Fix.** Each change and each sign-in holds the device's `Accounts`, and is refused unless the account still has the password that was checked. Every account is stored with a role. See [the design](../one-owner-for-accounts.md).

**What it cost.** Sign-ins wait for a change that is under way.

**Test.** `somebody_who_signs_in_or_changes_their_password_as_they_are_removed_keeps_nothing` and `a_sign_in_that_overlaps_a_new_password_does_not_outlast_it` in `crates/cli/tests/cli/accounts.rs`.
