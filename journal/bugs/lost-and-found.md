# `lost+found` in the data folder stopped a device

Status: fixed

**How it showed.** An independent test of the operator's tasks used the root of an ext4 card as the data folder of a device that was not run by root. It would not start.

**Cause.** Adding up the folder's other files failed on a folder that it may not list.

**Fix.** Such a folder is not the device's, and counts as empty.

**Test.** `a_folder_that_cannot_be_listed_does_not_stop_a_start` in `crates/store/src/sweep/mod.rs`.
