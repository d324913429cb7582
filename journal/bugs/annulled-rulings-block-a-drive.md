# A thief's annulled rulings made an honest backup refuse to restore

Status: fixed

**How it showed.** In an independent test of the drives, a stolen shelter revoked two honest ones, and the coordinator annulled that. Both then filled one drive. A new laptop took none of it, and was told that the two accused each other.

**Cause.** `take` counted every revocation that a filler had carried as that filler's accusation, even one that had been annulled.

**Fix.** It first gathers the annulments that the device knows and those on the drive, which have the coordinator's signature, and leaves the annulled revocations out when it decides whom to trust.

**Test.** `annulled_revocations_do_not_set_a_drives_fillers_against_each_other` in `crates/cli/tests/cli/backups.rs`.
