# What a phone showed while its drive was full dropped out of its past

Status: fixed

**How it showed.** A second tester found it in [the fix for full drives](full-drive-stops-reads.md). A phone showed a correction from dead to alive while its drive was full, and was restarted. A far shelter then showed its next sighting without that correction.

**Cause.** The rows that say what was shown waited only in memory.

**Fix.** Before it shows anything, a read-only device makes an empty file, `store-unsaved`, which takes no block. A process that finds it makes later writes depend on the device's whole view. If even that file cannot be made, reads fail.

**Cost.** After such a restart, the device's next write may wait elsewhere for news that it never showed.

**Test.** `a_full_drive_fails_only_writes_even_after_a_restart` in `crates/cli/tests/cli/store.rs` checks the file, and `a_write_depends_on_the_whole_view_once_that_is_assumed_to_have_been_shown` in `crates/replica/src/salvage/tests.rs` its effect.
