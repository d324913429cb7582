# A salvaged segment is not taken back on a disk with less free room than its size

Status: open, tried

**How it showed.** A review of the repair found it. A full device keeps such a segment on its disk, but out of its log, until it has room. A drive still carries it.

**Cause.** `reclaim_segment` in `crates/replica/src/repair/mod.rs` moves the segment to a new row, and asks for room for both rows.

**Attempts.** [Moving it inside the reserve](../attempts/order-after-heavy-damage.md) passes the test, but has no bound on what else grows.

**Test.** `known_bug_a_salvaged_segment_is_taken_back_with_less_free_room_than_its_size` in `crates/replica/src/repair/kept_tests.rs` is expected to fail.
