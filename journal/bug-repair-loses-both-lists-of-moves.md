# An unfinished repair stops if both its lists of moves are destroyed

Status: open, not tried

**How it showed.** It was left over from [the fix for a second damage](bug-second-damage-stops-a-repair.md). A repair with no room for a whole copy is interrupted after it has begun to shorten the damaged store, and both `store-repaired.moves` and `store-repaired.moves-copy` are then damaged. The device does not start, and says that "the files of an unfinished repair are damaged too". The repair changes nothing, but a write that no other device has cannot be read.

**Cause.** Only those lists say where the damaged store's pages have moved, and `Remains::read` gives up without them.

**Fix.** None has been tried. The repair could keep the rows that the fresh store already has, and search the shortened store for intact pages.

**Test.** `known_bug_a_repair_stops_when_both_its_lists_of_moves_are_destroyed` in `crates/store/src/sweep/mod.rs`.
