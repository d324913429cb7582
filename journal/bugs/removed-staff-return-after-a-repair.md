# After a repair, `take` brought back a removed account

Status: fixed

**How it showed.** An independent test of recent fixes repaired a store, removed an account, filled the drive and took it. The account signed in again.

**Cause.** Since [an earlier fix](take-after-a-repair-restores-no-searches.md), `take` also applies the backup from before a repair. A removal left no trace, so it looked like damage.

**Fix.** Removing an account, changing its password or stopping a search leaves a tombstone, which backups carry. A backup does not restore a row if the store has a tombstone for it that the backup lacks.

**Cost and limits.** Each tombstone is a row of 41 bytes, kept for good. If the damage takes a tombstone that no backup has yet, the row can still come back.

**Test.** `what_was_removed_stays_out_after_a_repair` in `crates/node/src/desk_backup.rs`.
