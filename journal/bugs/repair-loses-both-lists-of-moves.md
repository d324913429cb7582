# An unfinished repair stopped if both its lists of moves were destroyed

Status: fixed

**How it showed.** It was left over from [the fix for a second damage](second-damage-stops-a-repair.md). A repair with no room for a whole copy was interrupted after it had begun to shorten the damaged store, and both `store-repaired.moves` and `store-repaired.moves-copy` were then damaged. The device did not start, and a write that no other device had could not be read.

**Cause.** Only those lists said where the damaged store's pages had moved, and which of them were still to be copied.

**Fix.** A page's checksum covers its offset, and is linear in it, so each sound page tells which page it is (`PageNumbers`). The repair works the moves out from that, keeps the rows that the fresh store has, and copies those of every page that is left.

**Cost.** Some of those pages may have been free, so the result is treated as if the newest commits were lost: a handheld builds its cache again, and `status` says that more may be lost. The repair may ask for more room.

**Test.** `repairing_on_after_both_lists_of_moves_are_destroyed` and `both_lists_of_moves_may_be_destroyed_at_any_moment_of_a_repair` in `crates/store/src/sweep/mod.rs`.
