# A device with no room for its repair serves no reads

Status: open, not tried

**How it showed.** It was left over from [the repair on a tight drive](bug-repair-on-a-tight-drive.md), and whoever fixed that reported it. If a store has damage that parity cannot mend, and the drive or the capacity has no room even for the first step of a repair, the device does not start. It says how much room it needs. Nothing more is lost, but its intact records cannot be read meanwhile.

**Cause.** A replica can open only a store whose rows agree with each other, and only a finished repair makes one.

**Fix.** None yet. Free the room that the message asks for, and start the device again.

**Test.** `known_bug_a_device_that_has_no_room_for_its_repair_serves_reads` in `crates/cli/tests/cli/store.rs` is expected to fail.
