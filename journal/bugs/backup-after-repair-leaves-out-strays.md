# After a repair, `fill` left out the writes behind the gap

Status: fixed

**How it showed.** A shelter lost one old slice. `fill` added nothing and said that the drive had everything, though 20 later reports were intact on the disk. An independent tester who followed the guide found it.

**Cause.** `load_next` walked the log and the hold, and not the rows that the repair had set aside.

**Fix.** It loads those slices and parcels too, and each write in them that is not in the log.

**Test.** `a_drive_has_the_writes_that_a_repair_has_set_aside` in `crates/cli/tests/cli/backups.rs`.
