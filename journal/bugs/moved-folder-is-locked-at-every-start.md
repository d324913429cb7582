# A folder that had left its keystore was locked at every start

Status: fixed

**How it showed.** After the documented move, `staff NAME` succeeded, `status` said `keystore`, and the password did not unlock it. It was found by an independent tester, a model.

**Cause.** Passwords were added only to a vault that already had one.

**Fix.** They are also added if the vault's keystore did not give the key at this start. `status` then says `password`.

**What it cost.** Nothing.

**Test.** `a_folder_that_has_left_its_keystore_takes_the_passwords_of_its_staff` in `crates/cli/tests/cli/accounts.rs`.
