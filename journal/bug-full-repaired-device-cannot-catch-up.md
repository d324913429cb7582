# A repaired device on a full drive cannot catch up with its camp

Status: open, not tried

**How it showed.** In an independent test of [the fix for older versions](bug-repaired-keeper-shows-an-older-version.md), which caused it, a laptop lost the newest entry of its log while its drive was full. Its keepers were in range with that entry, but its 60 intact records said "catching up". With room, it shows them as soon as the entry is back.

**Cause.** The device cannot tell which record a lost update was to, so it withholds them all until it has that update again. A read-only replica takes nothing in from its neighbours.

**Fix.** None yet, but [`carry-on` works without room](bug-full-repaired-device-cannot-carry-on.md). A read-only replica could take the missing entries into memory. It would then have to keep them out of every receipt and pledge, since they would be on no disk.

**Test.** `known_bug_a_repaired_shelter_on_a_full_drive_catches_up_with_its_camp` in `crates/replica/src/salvage/rollback.rs` is expected to fail. `a_stranded_write_does_not_hide_its_record_on_a_full_drive` in `crates/replica/src/salvage/tests.rs` shows what does hold.
