# A small phone that restarts on every trip never carries a segment that is larger than its room

Status: open

**How it showed.** A review of [the rules for small phones at a border](../small-devices-at-borders.md) found it. No run has shown it.

**Cause.** Such a segment is carried only in memory. Its source keeps its own copy, so nothing is lost, but the segment does not cross.

**Fix.** None. A segment is signed whole, so it cannot be cut into parts as a bundle is. Each carrier would have to track byte offsets for peers that it has never met.

**Cost.** None.

**Test.** `known_bug_a_segment_that_is_larger_than_the_disks_room_outlasts_a_restart`.
