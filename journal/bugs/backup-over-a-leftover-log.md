# A backup under a leftover log showed a mixture of two states

Status: fixed

**How it showed.** An independent test of disk faults copied a backup over a crashed folder. A client that had seen a count of 985 was shown 1000.

**Cause.** Nothing tied the log to its database, so newer pages were laid over an older file.

**Fix.** The first page has an epoch, which the first commit of each log raises by one. A log with any other epoch is refused, and the message says what to do.

**Cost.** Each log has one more page. A log of format 7 has no epoch, and is taken on trust.

**Test.** `a_log_is_used_only_with_its_own_database` in `crates/store/tests/store.rs`.
