# A device whose key was gone or unreadable did not start, though its spare was sound

Status: fixed

**How it showed.** An independent test of the operator's documents removed `device.key`, or failed its reads. The device did not start, and in the first case said that the folder was not a device's.

**Cause.** Only `device.key` made a folder a device's, and the spare was read only if that file could be read and failed its checksum.

**Fix.** Either copy makes a folder a device's, and the spare is read after any error but that of a later version.

**Test.** `a_key_that_is_gone_or_cannot_be_read_is_taken_from_its_spare` in `crates/cli/tests/cli/keys.rs`.
