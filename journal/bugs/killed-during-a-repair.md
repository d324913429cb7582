# A kill during the repair of a store that was over half full lost intact writes

Status: fixed

**How it showed.** An independent test of disk faults killed a 4 MB handheld as it repaired itself, and 207 of 600 intact writes were lost.

**Cause.** Rows that did not fit beside the damaged store waited only in memory while it was removed.

**Fix.** No row waits in memory. When the two stores no longer fit side by side, the damaged one gives up the pages whose rows are synced in the fresh one: its other pages move down, and the file is cut short. An interrupted repair goes on from where it was. See [repairing in little room](../repairing-in-little-room.md).

**Cost.** The repair of a nearly full store reads the rest of it again each time that it runs out of room.

**Test.** `repairing_a_store_that_has_no_room_for_a_copy` in `crates/store/src/sweep/mod.rs`.
