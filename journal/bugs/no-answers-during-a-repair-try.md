# A device answers nothing while it tries again at a repair that had no room

Status: open

**How it showed.** A review of [the fix for large stores](large-store-waits-for-room-to-repair.md) found it. Between tries, such a device answers reads from its intact rows. During a try, every request waits. The device serves for ten times as long as the last try took, so it is silent for up to an eleventh of the time. The length of a try on a large store was not measured.

**Cause.** `Device::run` in `crates/node/src/device.rs` tries the repair on the thread that serves requests. A second thread would do for a store whose rows are all in memory. A larger one reads its long values from the pages that the repair moves.

**Workaround.** Free the room that the device asks for.

**Test.** `known_bug_a_device_answers_reads_while_it_tries_again_at_a_repair_that_has_no_room` in `crates/node/src/recovery/slow_repair_tests.rs` is expected to fail. It pauses the repair of a small store, so it does not cover values that stay in the files.
