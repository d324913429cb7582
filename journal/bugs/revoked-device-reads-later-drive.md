# A revoked device could read drives that were filled later

Status: fixed

**How it showed.** A revoked truck took in a drive that had been filled after its revocation. An independent security test found it.

**Cause.** Drives were encrypted with the fleet's password alone, which every device has and which cannot be changed.

**Fix.** Once a filler knows of a revocation, each fill draws a key. Every box carries that key, wrapped by Diffie-Hellman for each device that the filler accepts, and for the fleet's root.

**Cost.** Such a box is 40 bytes larger for each device in the fleet. A device that the filler had not heard of, such as a new laptop, needs `fleet.key` to take it.

**Test.** `a_drive_that_is_filled_after_a_revocation_is_closed_to_the_revoked` in `crates/cli/tests/cli/backups.rs`.
