# A count that came to zero before the upgrade stays unset at that device

Status: open, tried

**How it showed.** An upgraded shelter unset a count and added 5. Another took that from a drive before its own upgrade. After both
were upgraded, the first added -5. It then read 0, and the second had no such field. An independent test of staged upgrades found it.

**Cause.** An amount [names the removal that it follows](bug-count-vanishes-at-zero.md), and an earlier release ignores that name.
Only the first amount had it, and nothing merges a stored record again.

**Fix.** Every amount now names the removal, so the first that a device merges after its upgrade mends its record. That fixes the case
above. A device that merged all the amounts before its upgrade still differs while the count is 0, until the next amount or
stocktake. Mending that takes merging the stored record again from the log, which has not been built.

**Cost.** About 9 bytes in each amount between an unset and the next stocktake. Each of them also depends on the record as its writer
had it, and so waits if one of those updates is missing.

**Test.** `an_amount_after_the_upgrade_restarts_a_count_that_an_earlier_release_merged` shows what is fixed, and
`known_bug_a_count_that_came_to_zero_before_the_upgrade_reads_as_it_does_elsewhere` shows what is not. Both are in
`crates/record/tests/records.rs`.
