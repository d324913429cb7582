# One flipped bit in `device.key` locked away unsent writes

Status: fixed

**How it showed.** The phone would not start, and there was no copy of its key to put back. An independent tester who followed the guide found it.

**Cause.** The file's checksum detected damage, and nothing could mend it.

**Fix.** A device that has started keeps a second copy, `spare.key`, and mends either from the other. A damaged `fleet` file can be copied from any other device.

**Test.** `a_damaged_key_is_mended_from_its_spare` in `crates/cli/tests/cli/keys.rs`.
