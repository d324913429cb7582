# A new volunteer took over a caseworker's account

Status: fixed

**How it showed.** Adding a volunteer under a caseworker's exact name reset that password, and kept the role. It was found by an independent tester, a model. A review by a model also noted that `floodline staff` made administrators by default.

**Cause.** One form both added accounts and reset passwords.

**Fix.** They are two forms, and each refuses the other's job. With no role given, only the first account is an administrator's.

**What it cost.** A script that relied on the old default needs `--role admin`.

**Test.** `adding_an_account_and_resetting_one_are_separate_acts` in `crates/cli/tests/cli/accounts.rs`.
