# Once 0.2.0 had taken a drive, its tray was never restored

Status: fixed

**How it showed.** An independent test in Chromium found it. A spare laptop took the drive, was upgraded, and took it again. Both exited with 0.

**Cause.** 0.2.0 noted the backup as wholly absorbed, though it knows no tray.

**Fix.** Every restore hands the tray to the desk, whose ledger keeps out what has been dealt with.

**Test.** `a_backup_that_was_absorbed_without_its_tray_still_gives_it` in `crates/node/src/desk_backup.rs`.
