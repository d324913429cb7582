# Answered writes were lost when another program replaced the store's files

Status: fixed

**How it showed.** In a test from outside, `store.db` was renamed as a file-sync program renames a conflict, and an exact copy was put in its place. The device went on answering writes. After a restart they were gone, and so were earlier ones.

**Cause.** An open file follows its contents, and a start follows names. The device folded its log into the displaced database, and then removed the log.

**Fix.** Before and after each commit, before a close, and at most ten times a second while idle, the store checks that each name still leads to its open file (`crates/store/src/displaced.rs`). If not, the commit fails. The device then copies the open files back under their names, and opens them again.
A different file that had taken a name is kept with the ending `.set-aside`. An exact copy is used as it is, and needs no room. If the copying fails, the device keeps its handles, refuses requests and tries again.

Refusing alone would not do: if the replacement is an older copy, the open handles have the only copy of the writes since. A folder that has gone is not made again, since the path may be the mount point of an unmounted drive. The handles are kept until a folder with a store is there.

A copy that is written over a file keeps the file's identity. So each commit also reads back the last write to the database and to the log, and treats a difference as damage. A CRC of that write would not do, because pages that end in their own CRC all give the same one. What the copy overwrote can only come back from other devices.

**Limits.** Writes that only the handles hold are lost if the process ends before it can put them back: within its next turn, or while the folder is absent or the drive is full.

**Test.** `crates/store/tests/displaced.rs`, and `answered_writes_outlive_a_file_sync_program_that_brings_back_older_files` in `crates/cli/tests/cli/store.rs`.
