# A revoked device still wrote and ruled through a drive

Status: fixed

**How it showed.** A revoked phone's later sighting reached the kiosk, and a revoked shelter shut an honest phone out. An independent security test found it.

**Cause.** A drive did not say who had filled it, so `take` could not tell what an honest device had accepted from what the thief had added.

**Fix.** Each box is signed by its filler. From a box that is unsigned, or whose filler is revoked, `take` leaves out whatever a revoked device signed, and fails. `--trust-revoked` takes a backup that was made before the theft.

**Cost.** Restoring a revoked laptop's backup needs that option.

**Test.** `a_revoked_device_neither_writes_nor_rules_by_drive` in `crates/cli/tests/cli/backups.rs`.
