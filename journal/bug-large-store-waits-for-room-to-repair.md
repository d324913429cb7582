# A large store serves no reads while its repair has no room

Status: open, not tried

**How it showed.** It was left over from [the fix that serves reads meanwhile](bug-repair-without-room-serves-no-reads.md). A store has damage that parity cannot mend, its drive has no room for the first step of a repair, and its rows take over a quarter of the free memory. The device does not start, and says how much room it needs. Nothing more is lost.

**Cause.** Such a device serves reads from a repair that is made in memory, and `StoreFolder::repair_in_memory` gives up at that limit so as not to exhaust the memory.

**Fix.** None has been tried. It would have to read the damaged store in place, or make its repair on another drive.

**Test.** `known_bug_a_store_that_awaits_its_repair_cannot_be_read_in_little_memory` in `crates/store/src/sweep/mod.rs`. It passes a small limit to the store's reader, and does not start a device.
