# A device read its whole log to look up one update

Status: fixed

**How it showed.** An independent tester, a model, profiled real processes, and found that checking relayed answers took half of a vehicle's CPU during its passes. Another saw a truck spend 7 s of a pass on 40 phones with second copies. A full hub did the same for each member whose writes it had refused.

**Cause.** The log knew which item had an update only from the items' rows, so each lookup read them all from the start. A lookup of positions then decoded every later segment of the same writer, and a lookup of a digest decoded a segment and threw it away.

**Fix.** An index in memory lists each writer's items. A lookup opens only the segments that have its updates, and reads them from the outlines, whose digests now outlast a tidying. A full hub looks up all its members' writes together. [The design](../work-that-follows-what-has-changed.md) has the figures.

**Cost.** About 3 bytes of memory for each writer of each item, on a device that has looked something up. The digests take up to 256 KB on a phone of 64 MB, and 8 MB on a laptop. The first lookup after a start still reads every item's row.

**Test.** `a_thousand_digests_cost_one_reading_of_the_items_and_one_decoding_of_each_segment` and `it_finds_what_reading_the_whole_log_would_as_the_log_is_sealed_and_evicted`.
