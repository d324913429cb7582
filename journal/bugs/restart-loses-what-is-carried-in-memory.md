# A small phone that restarts on every trip never carries a segment that is larger than its room

Status: open, tried

**How it showed.** A review of [the rules for small phones at a border](../small-devices-at-borders.md) found it. No run has shown it.

**Cause.** Such a segment is carried only in memory. Its source keeps its own copy, so nothing is lost, but the segment does not cross.

**Tried.** A full phone lends transit only 3% of its disk, though up to 27% is idle. We let it lend enough for the largest segment, 128 KB, as long as 8% stayed free. That broke the story `wiped-laptops-writes-stay-saved` with 2 of 6 seeds: a keeper held a spare segment of 21 KB, and refused the summaries that a mark needed. Eviction trims copies in transit only down to their allowance, so a larger allowance needs that changed first.

Only a custodied segment is carried in memory. Harsh world 62 and world 90078516 showed that a restart otherwise drops a copy that the promise on eviction covers.

A phone that lacks the room can carry a custodied segment only in memory, and [refuses any other](phone-drops-a-foreign-summary-that-no-shelter-has.md).
A segment is signed whole, so it cannot be cut into parts as a bundle is. Each carrier would have to track byte offsets for peers that it has never met, and we did not build that.

**Test.** `known_bug_a_custodied_segment_that_is_larger_than_the_disks_room_outlasts_a_restart`.
