# A device on a full drive hands no writes on

Status: open, not tried

**How it showed.** It was left over from [serving reads on a full drive](bug-full-drive-stops-reads.md), and whoever fixed that reported it. A write that was saved just before the drive filled stays on that one disk, even beside a shelter, until the drive has room.

**Cause.** Bytes leave for a link only after a commit, so that no receipt outruns a sync. A device that cannot commit therefore runs with no links.

**Fix.** None yet. Free some space, or copy the writes off with `floodline drive fill`, which works on a full drive.

**Test.** `known_bug_a_device_whose_drive_is_full_hands_its_writes_on` in `crates/cli/tests/cli/store.rs` is expected to fail. It also checks that the write arrives once there is room.
