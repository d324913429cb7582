# A device on a full drive forgot a revocation when it was restarted

Status: fixed

**How it showed.** An independent review of [the handover from a full drive](full-drive-hands-no-writes-on.md) found it by reading. Such a device hears rulings, and kept them only in memory. After a restart it would have given its data to a revoked vehicle, until it heard the ruling again.

**Cause.** Its store takes no commits.

**Fix.** Each ruling is kept in the name of an empty file, which takes no block of the drive, and goes into the store once there is room. [An annulment takes several names](full-drive-forgets-an-annulment.md).

**Test.** `a_revocation_that_is_heard_on_a_full_drive_outlives_a_restart` in `crates/cli/tests/cli/store.rs`.
