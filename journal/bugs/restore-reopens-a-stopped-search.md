# A restore reopens a search that staff had stopped

Status: fixed

**How it showed.** In an independent test of restores, a stopped search alerted again once its laptop had been wiped and had taken its drive.

**Cause.** From reading the code: `DeskBackup::restore` in `crates/node/src/desk_backup.rs` prefers a row that the matcher has just made to the staff's decision
in the backup.

**Fix.** The backup's decisions are merged into the row, wherever it has none of its own. Taking a decision back leaves a tombstone, so an older backup cannot stop a search that staff have started again. It costs that small row, and parsing a search's row when it changes (not measured).

**Test.** `a_backups_decisions_join_those_of_a_search_that_was_made_again` and `an_older_backup_does_not_stop_a_search_that_staff_have_started_again` in `crates/node/src/desk_backup.rs`.
