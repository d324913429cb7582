# An earlier program destroyed the writes in a newer folder

Status: fixed

**How it showed.** The program of `88d4074` opened a folder whose writes had signed pasts, took them for damage, and dropped four of five reports in its repair. The two programs also called each other's messages garbled. It was found by an independent test of that change.

**Cause.** Rows and messages had changed, but the store's format and the wire version had not. That was deliberate, and wrong: the numbers belonged to no release yet, but a program that used them had been committed.

**Fix.** The store's format is 14 and the wire version is 17, so earlier programs refuse the folder and the link.

**Tests.** `a_later_format_is_refused_and_left_as_it_is` in `crates/store/tests/store.rs`, and `folders_of_format_13_open_whole` in `crates/cli/tests/cli/upgrades.rs`. No test notices a change of rows that keeps its number.
