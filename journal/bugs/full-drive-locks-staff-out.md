# Staff cannot sign in on a full drive

Status: fixed

**How it showed.** In an independent test of full drives, the API still answered reads, but staff could not sign in to look anybody up.

**Cause.** `sign_in` in `crates/desk/src/staff.rs` stores a row, which a read-only device refuses.

**Fix.** Sign-ins and sign-outs wait in memory with the rows that reads change, and are committed once there is room. The write that finds the drive full is tried once more.
A restart before then [signs everybody out](restart-undoes-a-sign-out.md).

**Test.** `staff_sign_in_and_out_on_a_full_drive` in `crates/cli/tests/cli/full_drives.rs`.
