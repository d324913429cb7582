# An older copy of a store did not get its standing searches back

Status: fixed

**How it showed.** `take` brought back the later records, and exited 0, but nobody watched for the later families. An independent attempt to break the new drive code found it.

**Cause.** A store skipped every backup that bore its own id, even one made after the copy.

**Fix.** Each backup has an id of its own. A store skips only those that it remembers making or restoring.

**Test.** `an_older_copy_of_a_store_gets_later_standing_searches_back` in `crates/cli/tests/cli/backups.rs`.
