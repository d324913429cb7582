# A caseworker who unlocked a laptop with no store became its administrator

Status: fixed

**How it showed.** The unlock page signed them in, which made the "first account". A drive did not correct it. It was found by an independent tester, a model.

**Cause.** A desk was new if its store had no accounts.

**Fix.** A folder that has passwords is not a new desk.

**What it cost.** A folder that was protected before its first start needs `floodline staff NAME` for its first account.

**Test.** `a_folder_that_has_lost_its_store_is_not_a_new_desk` in `crates/cli/tests/cli/accounts.rs`.
