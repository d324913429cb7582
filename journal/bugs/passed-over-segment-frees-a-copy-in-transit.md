# A phone drops a segment in transit that no shelter has

Status: open

**How it shows.** `floodline-lab hostile --harsh --from 77030227 --seeds 1` breaks Eviction 13 times, and fails at `f9cbe280` too. The fleet has one shelter. After a night, the phone h10 drops
a segment in transit. Several phones and vehicles have it, and the shelter does not. The world still breaks the clause without either one of its two lost disks. No write was lost.

**Test.** The story `passed-over-segment-frees-a-copy-in-transit` is expected to fail.
