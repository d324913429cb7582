# A second damage during an unfinished repair stops it

Status: open, not tried

**How it showed.** It was left over from [repairing in little room](repairing-in-little-room.md), and whoever wrote that reported it. A repair with no room for a whole copy is interrupted after it has begun to shorten the damaged store, and its own files are then damaged beyond mending. The device does not start, and a repair on request fails in the same way.

**Cause.** By then some rows are only in the fresh store, and the rest are in pages that have moved. `store-repaired.moves` says where, and has a checksum but no second copy. Nothing rescues rows from a damaged fresh store either.

**Fix.** None yet. Keep the folder, since it may have the only copy of some writes, and restore the device in a new one from a drive or from its camp.

**Test.** `known_bug_a_repair_outlives_a_second_damage_while_it_is_unfinished` in `crates/store/src/sweep/mod.rs` is expected to fail. It damages the list of moves, and checks that the repair finishes without that damage.
