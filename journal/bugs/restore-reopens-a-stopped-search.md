# A restore reopens a search that staff had stopped

Status: open

**How it showed.** In an independent test of restores, a stopped search alerted again once its laptop had been wiped and had taken its drive.

**Cause.** From reading the code: `DeskBackup::restore` in `crates/node/src/desk_backup.rs` prefers a row that the matcher has just made to the staff's decision
in the backup.

**Fix.** None has been tried.

**Test.** The repository has no test for this.
