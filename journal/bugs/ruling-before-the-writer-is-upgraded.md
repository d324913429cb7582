# A ruling doubles an unmarked stand-in whose writer has not been upgraded

Status: fixed

**How it showed.** It is what remains of [an earlier bug](old-stand-ins-are-written-a-third-time.md), which an independent test of the operator's commands found.

**Cause.** Only the writer knows that it wrote its stranded writes again under `0d8df1a`. If it is gone, has been wiped, or has not met a hub since its upgrade, no shelter knows.

**Fix.** A shelter cannot tell such a stand-in from a second hand-out of the same size, so it does not guess. When its folder is migrated, it notes each held-back write whose device later made the same changes in another run.
It refuses to write those again, and names the other write so that a person can decide. A held-back write that reaches the shelter only after the migration, and not from its writer, is not checked.

**Test.** `a_ruling_before_the_writer_is_upgraded_counts_once` in `crates/replica/src/client/stranded.rs`.
