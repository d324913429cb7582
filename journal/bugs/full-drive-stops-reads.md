# A full drive stopped reads, searches and status

Status: fixed

**How it showed.** Independent tests of disk faults and of load filled a drive. Every request failed until there was room.

**Cause.** A failed commit drops the replica, and opening the next one needed a commit too.

**Fix.** The device opens its store read-only, and answers reads from a replica that has no links and starts nothing. Reads that were under way are asked again. The few rows that reading changes wait in memory, and are committed first once the drive has room. A device also starts like this on a full drive.

**Cost.** Meanwhile the device exchanges nothing with others, and a handheld shows only the records that it keeps.

**Test.** `a_full_drive_fails_only_writes_even_after_a_restart` in `crates/cli/tests/cli/store.rs`.
