# A fill relied on unsigned boxes, which a take refuses after a revocation

Status: fixed

**How it showed.** An independent test of the drives filled one with the program of `0d8df1a`, upgraded, revoked a phone that had been the hub, and filled the drive again. `fill` said that the drive had everything, and a plain `take` restored none of 15 reports.

**Cause.** `fill` counted the pieces in unsigned boxes as present, while `take` leaves out whatever a revoked device signed in those.

**Fix.** `fill` counts only the boxes that a device which is not revoked has signed.

**Cost.** The first fill of such a drive copies everything again.

**Test.** `a_drive_from_before_boxes_were_signed_is_taken_and_added_to` in `crates/cli/tests/cli/backups.rs`.
