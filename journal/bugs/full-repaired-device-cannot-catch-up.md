# A repaired device on a full drive cannot catch up with its camp

Status: open, tried

**How it showed.** In an independent test of [the fix for older versions](repaired-keeper-shows-an-older-version.md), which caused it, a laptop lost the newest entry of its log while its drive was full. Its keepers were in range with that entry, but its 60 intact records said "catching up". With room, it shows them as soon as the entry is back.

**Cause.** The device cannot tell which record a lost update was to, so it withholds them all until it has that update again. A read-only replica takes nothing in from its neighbours.

**Fix.** In part. A shelter that knows what it had shown now asks, at the end of each handover, for the slices that it lacks (`crates/replica/src/salvage/preview.rs`). It only notes which records they would change. Once it has looked at all that it may have shown, it shows every other record.

It does not take those slices into memory, since a restart would then make it show older versions. So the records that they would change, and lists, still wait for room. All earlier records still wait on a handheld or a vehicle, whose view is not its log. A shelter that has lost its state too looks as far as its first neighbour's log goes. [`carry-on` works without room](full-repaired-device-cannot-carry-on.md).

**Cost.** Up to about 128 KB of slices from each hub or vehicle in range every 5 minutes, until it has seen enough. A peer that runs an earlier release hangs up at the question, when the handover is already complete, so the wire version is unchanged.

**Test.** `a_repaired_shelter_on_a_full_drive_catches_up_with_its_camp` and `a_repaired_shelter_on_a_full_drive_shows_no_record_that_may_be_older` in `crates/replica/src/salvage/wait/tests.rs` pass, and so does `a_shelter_that_has_no_room_for_its_repair_shows_the_records_that_its_camp_says_were_spared` in `crates/cli/tests/cli/store.rs`.
`known_bug_a_repaired_phone_on_a_full_drive_catches_up_with_its_camp` is expected to fail.
