# `verify` passed a folder that could not be served

Status: fixed

**How it showed.** An independent test of the operator's tasks removed `store.db`, or damaged `delegation` or `words.toml`, and `verify` exited 0.

**Cause.** It read only the key, the settings and whatever store it found.

**Fix.** It reads those two files as well, and fails if the store's mark is there without its database.

**Test.** `verify_changes_nothing_and_passes_no_folder_that_cannot_be_served` in `crates/cli/tests/cli/store.rs`.
