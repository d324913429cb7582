# A dropped core could free a write's second copy

Status: fixed

**How it showed.** It was found by reading the code. A story has since shown it.

**Cause.** A phone that keeps the second copy of a write asks each vehicle how far the write has got. A vehicle whose log had let go of the summary answered that it was safe, since a whole segment goes only once others have pledged it.
But [cores now go first at home](../cores-first.md), and a full vehicle drops a core with no receipts. The phone would then drop its copy of a write with no text, before that write was custodied.

**Fix.** In a divided fleet, the vehicle answers only that it has dropped the summary. The phone keeps its copy and asks the writer, or hands the write in again if the writer is missing, as it already did for texts.

**Test.** `a_summary_stays_if_a_carrier_may_have_dropped_only_its_core` holds the phone's side. Without the fix, the story `dropped-core-frees-a-second-copy` breaks `Eviction` for 29 writes.
