# A carrier's password unlocked a laptop, and was on no list

Status: fixed

**How it showed.** Whoever protected a folder before carrying it could unlock it for good. It was found by an independent tester, a model.

**Cause.** A slot had only a keyed hash of its name, and *Staff* listed only accounts.

**Fix.** The vault keeps the names, sealed under the folder's key. *Staff* lists the passwords that belong to no account, and removes them.

**What it cost.** A password that release 0.3.0 set is listed without its name.

**Test.** `a_carriers_password_is_listed_and_can_be_removed` in `crates/cli/tests/cli/accounts.rs`.
