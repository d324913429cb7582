# A restart undid a sign-out that was made on a full drive

Status: fixed

**How it showed.** In an independent test of [the fix for signing in](full-drive-locks-staff-out.md), a token that had been signed out opened the staff's pages again after a restart.

**Cause.** That fix kept the sign-out in memory, and the disk still had the sign-in.

**Fix.** A process that finds that an earlier one left changes unsaved ends every stored sign-in. Staff then have to sign in again.

**Test.** `a_sign_out_on_a_full_drive_outlasts_a_restart` in `crates/cli/tests/cli/full_drives.rs`.
