# A salvaged segment is not taken back on a disk with less free room than its size

Status: fixed

**How it showed.** A review of the repair found it. A full device keeps such a segment on its disk, but out of its log, until it has room. A drive still carries it.

**Cause.** `reclaim_segment` in `crates/replica/src/repair/mod.rs` moved the segment to a new row, and asked for room for both rows.

**Fix.** The old row goes in the same commit, so the disk grows only by the log's row for the segment. `fits_in_reserve` bounds that row from the segment's writers, edits and repeats. A phone or a vehicle may spend up to half of its last hundredth on it, and moves no more than `Budget::movable_bytes` that way in one commit. [An earlier attempt](../attempts/order-after-heavy-damage.md) guessed an eighth of the segment's size.

A shelter still needs free room, because it must index every update. So does a segment that is larger than a thirty-second of the disk.

**Test.** `a_salvaged_segment_is_taken_back_with_less_free_room_than_its_size` in `crates/replica/src/repair/kept_tests.rs` was an expected failure.
