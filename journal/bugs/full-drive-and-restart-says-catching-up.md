# A phone that was read on a full drive and then restarted said "catching up"

Status: fixed

**How it showed.** In an independent check of the promises, a phone showed a record while its drive was full, was killed, and started again with room. After an edit to a supply that it had no copy of, reading that supply gave "catching up", as if it had lost a disk.

**Cause.** The session token counted what was shown from the full drive, and the disk never heard of that. A token that is ahead of its disk is how a lost disk is noticed.

**Fix.** A read-only device's tokens name the last moment that is on its disk, with a flag that has them checked against the view itself too. The next start also counts every cached record as shown.

**Test.** `a_session_that_read_from_a_full_drive_is_not_taken_for_one_of_a_lost_disk` in `crates/replica/src/salvage/tests.rs`.
