# What came from a drive was not copied on

Status: fixed

**How it showed.** A restored or replaced laptop gave its reports' texts to neither phones nor trucks, and they were lost with it. An independent test of the operator's commands found it.

**Cause.** `unload_parcel` stowed each parcel as a spare copy, for which other holders are responsible.

**Fix.** A parcel from a drive is treated as one that was written in the camp, as after a repair.

**Cost.** A parcel that is not known to be lasting may get more copies than it needs.

**Test.** `what_comes_from_a_drive_is_copied_to_the_camp` in `crates/cli/tests/cli/backups.rs`.
