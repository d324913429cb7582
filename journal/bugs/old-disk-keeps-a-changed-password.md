# On an older disk, `take` kept a password that the drive knew was changed

Status: fixed

**How it showed.** In an independent test of the operator's tools, a laptop's folder was put back to an older copy. `take` exited 0, and the old password still signed in.

**Cause.** A later backup corrected only the rows that an earlier `take` had restored.

**Fix.** A backup also notes each account that it saves, so a later one corrects any that has not changed on that disk since. A standing search that was stopped later still goes on.

**Test.** `a_later_backup_corrects_the_accounts_on_an_older_disk` in `crates/node/src/desk_backup.rs`.
