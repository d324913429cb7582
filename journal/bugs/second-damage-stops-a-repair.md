# A second damage during an unfinished repair stops it

Status: fixed

**How it showed.** It was left over from [repairing in little room](../repairing-in-little-room.md), and whoever wrote that reported it. A repair with no room for a whole copy was interrupted after it had begun to shorten the damaged store, and its own files were then damaged beyond mending. The device did not start, and a repair on request failed in the same way.

**Cause.** By then some rows are only in the fresh store, and the rest are in pages that have moved. `store-repaired.moves` says where, and had a checksum but no second copy. Nothing rescued rows from a damaged fresh store either.

**Fix.** The list of moves is kept in two files, and either will do. A damaged fresh store has its intact rows copied into a third, which takes its place once it is verified and synced, and the repair then goes on. If there is no room for that copy, the device says how much it needs, and [serves reads meanwhile](repair-without-room-serves-no-reads.md). `verify --repair` also gives up unreadable blocks in an unfinished repair's files. If both lists are destroyed, the repair still stops, and changes nothing.

**Cost.** A repair that shortens the store writes its list twice, and keeps room for one more copy of it.

**Test.** `a_repair_outlives_a_second_damage_while_it_is_unfinished` in `crates/store/src/sweep/mod.rs` failed before the fix. Beside it, `rescuing_the_fresh_store_of_an_unfinished_repair` fails every file operation of the new step in turn.
