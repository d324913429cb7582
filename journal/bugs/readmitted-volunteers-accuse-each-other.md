# A drive that two readmitted volunteers had filled was refused

Status: fixed

**How it showed.** An independent tester, a model, found it on real processes of `9632559a`. Their laptop had been stolen and revoked. `drive take` took neither's reports, and advised revoking one of them.

**Cause.** A volunteer's boxes count as resting on the shelter that enrolled the volunteer. Both carried that shelter's revocation, so each accused the other.

**Fix.** A revocation that the device has accepted is no accusation. If all the waiting fillers bring the same new revocations, those alone are taken in first, and the device then judges each filler. Trusting a readmission that is only on the drive was rejected, since nothing has verified it at that point.

**Test.** `a_drive_that_two_readmitted_volunteers_have_filled_is_taken_whole` in `crates/cli/tests/cli/shared_drives.rs`.
