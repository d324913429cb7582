# `destroy-key` approved an empty store in place of a renamed one

Status: fixed

**How it showed.** A sync program had renamed `store.db`. The command made an empty store, found nothing in it, and deleted the renamed file with the only copy of a report. A refusal also migrated a folder of release 0.2.0, which that release could then not open. Both were found by an independent tester, a model.

**Cause.** It opened the store as a start does, which creates and migrates.

**Fix.** It opens the store read-only, as `verify` does, with any rulings that a full drive left beside it. It refuses if the folder has a database under another name.

**What it cost.** Nothing.

**Test.** `a_store_that_is_missing_or_has_another_name_keeps_the_key_and_a_refusal_changes_nothing` in `crates/cli/tests/cli/ending.rs`.
