# Taking a later backup removed the alert for an undecided match

Status: fixed

**How it showed.** In an independent test of recent fixes, a laptop was restored from Monday's drive and announced a new match for a waiting family. Taking Tuesday's drive removed the announcement, though nobody had decided the match.

**Cause.** A later backup corrected a standing search and its alert separately. The search had changed here and was kept, while the alert had not and was removed.

**Fix.** An alert is restored or removed only with its standing search.

**Test.** `an_alert_is_restored_kept_or_removed_with_its_standing_search` in `crates/node/src/desk_backup.rs`.
