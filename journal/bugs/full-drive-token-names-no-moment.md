# A token from a full drive hid a restore, and made a wiped phone catch up again

Status: fixed

**How it showed.** An independent test of [an earlier fix](full-drive-and-restart-says-catching-up.md) found two faults that it had caused. A session that had read from a full drive did not reveal that the folder was then restored from a backup, and a stocktake used the backup's counts. And a phone that had once been wiped said "catching up" to such a session.

**Cause.** A read-only device left the moment out of its tokens, and the moment is how a device tells its own disk from a lost one.

**Fix.** The token names the last moment that is on the disk, with a flag that says that more may have been shown.

**Cost.** After a full drive, a handheld forgets the counts that it had shown, so a stocktake with no copy may leave a dispute.

**Test.** `a_session_that_read_from_a_full_drive_still_reveals_an_older_disk` in `crates/replica/src/salvage/tests.rs`.
