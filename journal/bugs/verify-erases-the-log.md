# `verify` deleted the log of a folder that lacked `store.db`

Status: fixed

**How it showed.** An independent test of the operator's tasks ran `verify` on a partial copy. It said "Sound", and ten writes in the log were gone.

**Cause.** `verify` opened the store as a start does, and a start removed the other files of an absent database.

**Fix.** `verify` opens the store on a read-only drive, where recovery happens in memory. A start also refuses a log that has no database.

**Test.** `verify_changes_nothing_and_passes_no_folder_that_cannot_be_served` in `crates/cli/tests/cli/store.rs`, and `verifying_changes_nothing_and_never_takes_an_error_for_damage` in `crates/store/src/sweep/mod.rs`.
