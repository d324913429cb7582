# A power cut took the writes acknowledged after a failed sync

Status: fixed

**How it showed.** An independent test of disk faults failed a drive for half a second, let it recover, and cut the power. All 20 later writes were lost.

**Cause.** After a failed sync, Linux goes on showing bytes that it will never write. The store reopened on such frames of its log, and appended after them.

**Fix.** Each start writes the whole log again, syncs it, folds it and empties it. Each file's first sync also syncs the folder, in case an earlier process did not.

**Cost.** A start after a crash writes the log once more: usually up to 1 MB on a handheld and 4 MB elsewhere.

**Test.** `a_failed_sync_and_a_power_cut_at_any_moment_of_the_next_start` in `crates/store/src/sweep/mod.rs`.
