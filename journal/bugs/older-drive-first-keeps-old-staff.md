# Taking two backups, older first, left an old password and a removed account in force

Status: fixed

**How it showed.** An independent test of the operator's commands restored a laptop from Monday's drive and then Tuesday's. A password that had been changed in between, and an account that had been removed, both signed in.

**Cause.** A backup only added the rows that the desk lacked.

**Fix.** The store notes which backup restored each row. A backup that has absorbed that one replaces or removes the row, unless somebody has changed or removed it here since. If an account changes in that way, everybody signs in again.

**Cost.** One more row, of its key and about 60 bytes, for each row that is restored.

**Test.** `a_later_backup_corrects_what_an_earlier_one_restored_unless_that_has_been_changed_since` in `crates/node/src/desk_backup.rs`.
