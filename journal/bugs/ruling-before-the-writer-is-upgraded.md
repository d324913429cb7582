# A ruling doubles an unmarked stand-in whose writer has not been upgraded

Status: open, not tried

**How it showed.** It is what remains of [an earlier bug](old-stand-ins-are-written-a-third-time.md), which an independent test of the operator's commands found.

**Cause.** Only the writer knows that it wrote its stranded writes again under `0d8df1a`. If it is gone, has been wiped, or has not met a hub since its upgrade, no shelter knows.

**Fix.** None. A shelter could skip a held-back write when the same device has made a later one with the same changes. It cannot tell that from a second hand-out of the same size, though, and would then lose real ones.

**Test.** `known_bug_a_ruling_before_the_writer_is_upgraded_counts_once`, in `crates/replica/src/client/stranded.rs`, is expected to fail.
