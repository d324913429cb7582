# A restored shelter refused every request

Status: fixed

**How it showed.** After `take` from a drive with one bad file, or one that was filled during a pass, the shelter answered "catching up" even to `--new-session`. An independent test of the operator's commands found it.

**Cause.** The drive had the shelter's own receipt, which was ahead of the drive's slices. The shelter then waited for the difference, with nobody to bring it.

**Fix.** A device ignores its own receipts on a drive. Session tokens still guard the clients that had seen more, and `take` fails if the drive is not whole. `fill` also seals entries that arrive meanwhile, so that the slices on a drive have no gap.

**Test.** `a_shelter_works_at_once_after_taking_a_drive_that_lacks_what_it_had_pledged` in `crates/cli/tests/cli/backups.rs`.
