# A password that no account has passes for that of the account with its name

Status: open

**How it showed.** An independent tester, a model, protected an unused folder with `protect Amy` and a password for the journey, and then restored Amy's account from a drive. Her own password never unlocked the folder, even after she had signed in. The journey's password went on unlocking it, and *Staff* did not list it. A replaced password that release 0.3.0 left in the vault after a drive stays in the same way.

**Cause.** `reconcile` in `crates/node/src/accounts.rs` takes a slot with no note for the account's present password, which it cannot check. A sign-in asks only whether the name has a slot.

**What is left.** All of it, and no fix has been tried. A sign-in has the password, and could replace a slot that it does not open, at the cost of another password hash.

**Test.** There is none yet.
