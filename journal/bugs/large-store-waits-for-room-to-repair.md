# A large store served no reads while its repair had no room

Status: fixed

**How it showed.** It was left over from [the fix that serves reads meanwhile](repair-without-room-serves-no-reads.md). A store had damage that parity cannot mend, its drive had no room for the first step of a repair, and its rows took over a quarter of the free memory. The device did not start, and said how much room it needed.

**Cause.** Such a device served reads from a copy of all its intact rows in memory, and gave up at that limit so as not to exhaust the memory.

**Fix.** Long values beyond the limit stay in the damaged files, and are read from there and checked each time (`crates/store/src/repair/intact.rs`). A shelter's index is still built in memory. If it outgrows half of the free memory, the device stops building it,
starts all the same, and [says that it is catching up](repaired-keeper-shows-an-older-version.md) if it has shown more than that.

**Cost.** Each try at the repair may move pages, so such a device goes through its files again after each one, and [answers nothing meanwhile](no-answers-during-a-repair-try.md). It serves for ten times as long before the next try.

**Test.** `a_store_that_awaits_its_repair_is_read_in_little_memory` in `crates/store/src/sweep/mod.rs`, and `a_shelter_that_awaits_its_repair_shows_more_text_than_it_has_memory_for` in `crates/node/src/recovery.rs`. Both pass a small limit. Neither uses a store that is really larger than the memory.
