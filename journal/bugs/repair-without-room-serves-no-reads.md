# A device with no room for its repair serves no reads

Status: fixed

**How it showed.** It was left over from [the repair on a tight drive](repair-on-a-tight-drive.md), and whoever fixed that reported it. If a store had damage that parity could not mend, and there was no room even for the first step of a repair, the device did not start. Nothing more was lost, but its intact records could not be read meanwhile.

**Cause.** A replica can open only a store whose rows agree with each other, and only a finished repair made one.

**Fix.** The device makes the same repair in memory, changing nothing on the drive, and runs on that as it does on a full drive. It answers reads, hands its data over, and refuses writes with a message that says what room is needed. It tries the real repair again whenever the drive has some room.

**Cost.** The intact rows are held in memory meanwhile. A store whose rows would take over a quarter of the free memory still does not start until it has room.

**Test.** `a_device_that_has_no_room_for_its_repair_serves_reads` in `crates/cli/tests/cli/store.rs` failed before the fix. The test after it covers a shelter, the handover, and the end of the repair.
