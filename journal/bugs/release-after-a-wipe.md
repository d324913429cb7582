# After a wipe, a phone released a report that was never custodied

Status: fixed

**How it showed.** In a camp that no vehicle had visited, a phone was wiped and took back its report. `release` then succeeded,
which says that the report is safe. It was found by an independent check of the promises on real processes.

**Cause.** `release` looked for unsafe writes only in the outbox, and writes from a lost disk are not there.

**Fix.** A phone that has forgotten writes asks its hub whether its writes to that record are custodied, and refuses unless the
hub says so.

**Cost.** Such a phone can release a record only in range of a hub.

**Test.** `a_wiped_phone_releases_a_report_only_once_it_is_custodied` in `crates/lab/tests/lab/requests.rs`.
