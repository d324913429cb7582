# On an older disk, `take` kept a password that the drive knew was changed

Status: fixed

**How it showed.** In an independent test of the operator's tools, a laptop's folder was put back to an older copy. `take` exited 0, and the old password still signed in.

**Cause.** A later backup corrected only the rows that an earlier `take` had restored.

**Fix.** `take` replaces or removes each account for whose very row the backup has a [tombstone](removed-staff-return-after-a-repair.md). Changes made by earlier releases left none.
A first fix noted the accounts at each fill. An independent test showed that it missed an upgraded folder, and one copied before its first fill. A standing search that was stopped later still goes on.

**Test.** `a_later_backup_corrects_the_accounts_on_an_older_disk` and `a_backup_corrects_the_accounts_on_a_disk_that_was_copied_before_any_backup` in `crates/node/src/desk_backup.rs`.
