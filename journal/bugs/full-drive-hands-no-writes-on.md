# A device on a full drive hands no writes on

Status: fixed

**How it showed.** It was left over from [serving reads on a full drive](full-drive-stops-reads.md), and whoever fixed that reported it. A write that was saved just before the drive filled stayed on that one disk, even beside a shelter, until the drive had room.

**Cause.** Bytes leave for a link only after a commit, so that no receipt outruns a sync. A device that could not commit therefore ran with no links. But what is already on its disk needs no further commit.

**Fix.** Such a device now dials every hub and vehicle that it hears, over a new kind of link that only gives (`crates/replica/src/handover.rs`). It offers its summaries, its bodies that are not yet lasting, and its whole writes, and sends those that the other lacks. The receiver checks them as it would a drive's, and makes the further copies. The giver takes in nothing but certificates and rulings, and pledges nothing.

**Cost.** The wire version changes. The writer goes on calling its writes *saved* until it has room to note their receipts, and may then hand some in again, which gives them a second place.

**Test.** `a_device_whose_drive_is_full_hands_its_writes_on` in `crates/cli/tests/cli/store.rs` failed before the fix. The tests in `crates/replica/src/handover.rs` cover the third copy, other devices' writes, and that nothing is pledged.
