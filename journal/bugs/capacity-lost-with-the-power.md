# A power cut after `enrol` lost the device's capacity

Status: fixed

**How it showed.** An independent test of disk faults cut the power after `enrol`. A 4 MB device became one of 64 MB.

**Cause.** `floodline.toml` was never synced.

**Fix.** It is written as the key is: to a draft that is synced and then renamed. A new folder's parent is synced too.

**Test.** `the_settings_are_written_as_the_key_is` in `crates/cli/tests/cli/store.rs` checks that the file is made by the routine that syncs. It cuts no power, which would need root.
