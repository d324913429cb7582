# A retry counts again once its key has been forgotten

Status: open, not tried

**How it showed.** A write that is sent again with its key, after thousands of later keyed writes to the same device, is made a
second time. It was found by an independent listing of the promises.

**Cause.** Keys are kept in a ring, with one place for each 8 KB of the device's capacity, so that they cannot fill it.

**Fix.** None yet. A key would have to carry a time or a number, so that the device could refuse one that it may have forgotten.

**Test.** `known_bug_a_retry_counts_once_however_many_writes_came_between` in `crates/lab/tests/requests.rs`.
