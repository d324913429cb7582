# A small phone that restarts on every trip never carries a segment that is larger than its room

Status: open, partly fixed

**How it showed.** A review of [the rules for small phones at a border](../small-devices-at-borders.md) found it. No run has shown it.

**Cause.** Such a segment is carried only in memory. Its source keeps its own copy, so nothing is lost, but the segment does not cross.

**Fix.** A full phone used to lend transit only 3% of its disk, though up to 27% was idle. It now lends enough for the largest segment, 128 KB, as long as 8% stays free. That copy gives way to anything else, so it must be one that is custodied elsewhere.

What is left is a limit of a finite disk. A phone that lacks the room, or whose 3% for pinned copies is too small for a segment that is not yet custodied, can carry it only in memory.
A segment is signed whole, so it cannot be cut into parts as a bundle is. Each carrier would have to track byte offsets for peers that it has never met, and we did not build that.

**Cost.** While it carries such a segment, a small phone has that much less room for its index.

**Test.** `a_small_full_phone_has_idle_room_for_the_largest_segment`. What is left is in `known_bug_a_segment_that_is_larger_than_the_disks_room_outlasts_a_restart`.
