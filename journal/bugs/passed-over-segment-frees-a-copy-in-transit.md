# A phone drops a segment in transit that no shelter has

Status: fixed

**How it showed.** `floodline-lab hostile --harsh --from 77030227 --seeds 1` broke Eviction 13 times, and failed at `f9cbe280` too. The fleet has one shelter. After a night, the phone h10 drops
a segment in transit. Several phones and vehicles have it, and the shelter does not. The world still breaks the clause without either one of its two lost disks. No write was lost.

**Cause.** In a fleet of one district, a segment in transit counted as a duplicate as soon as the sound part of the log's vector had it. But a full phone can pass over a segment without keeping it,
and `review_holes` forgets that hole once any three other devices have the segment. None of them need be a shelter.

**Fix.** The copy is a duplicate only if the log retains the segment, or a shelter is known to have it. Otherwise it needs custody elsewhere, like any other copy in transit.

**Tests.** The story `passed-over-segment-frees-a-copy-in-transit`, and `a_segment_that_the_log_has_passed_over_stays_until_a_shelter_has_it`.
