# An older backup of the desk passed for a damaged later one

Status: fixed

**How it showed.** `take` exited 0, a family's standing search was missing, and a removed account was back. The bug came with the desk's backup, and was never released. An independent attempt to break the new drive code found it.

**Cause.** Any backup of a device's desk made up for any other.

**Fix.** Only a later one does. While a later one may be unreadable, staff accounts are not restored from an earlier one.

**Test.** `an_older_backup_of_the_desk_does_not_pass_for_a_damaged_later_one` in `crates/cli/tests/cli/backups.rs`.
