# A device on a full XFS drive answers nothing

Status: fixed

**How it showed.** In an independent test of full drives, such a device answered no read, search or status, and handed nothing on.

**Cause.** Reads wait until `raise_flag` in `crates/node/src/unsaved.rs` has made an empty file, and a full XFS refuses even that.

**Fix.** The file is made at the first start, with a length of one byte, and the flag is raised by truncating it. An empty file means what it meant before.
That costs one more file in the folder, and one sync at the first start.

A drive that was already full at the upgrade has no such file, and at first still answered nothing. There the flag is one more byte of length in `store.mark`, until the file can be made.

One limit remains. A ruling that is heard on a full XFS drive must be heard again after a restart, since it is kept in the names of new files.

**Test.** `a_drive_that_takes_no_new_file_still_answers_reads` in `crates/cli/tests/cli/full_drives.rs` uses a file system with no inodes left. So does `a_device_that_is_upgraded_on_a_drive_that_takes_no_new_file_answers_reads` in `upgrades.rs` beside it.
