# A posted phone's write is placed and published again

Status: open

**How it showed.** In a simulated province, [3% of writes got a further position](../repeats.md). Each applies once, but a few become lasting later.

**Cause.** Receipts stay in their district, so a phone that changes district hands in again each write that it has not heard to be lasting.

**Fix.** None has been tried. Its hub could [send for the receipts](posted-phone-cannot-release.md) instead, but the second position is what saves the write if the old camp is destroyed meanwhile.

**Test.** `known_bug_a_posted_phones_custodied_write_is_placed_only_once` is expected to fail.
