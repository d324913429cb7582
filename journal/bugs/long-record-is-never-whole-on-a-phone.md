# A phone could never fetch a long record, and one try spoilt shorter ones

Status: fixed

**How it showed.** At 2 Mbit/s, a roster with 1.2 MB of text stayed partial through every fetch. After that, so did one of 300 KB
that had been whole. It was found by an independent check of the promises on real processes.

**Cause.** Once a phone had declined a late answer, its hub [sent only the latest 256 KB of
bodies](record-with-many-bodies-drops-the-link.md), and the same ones each time, since a loan keeps none.

**Fix.** A phone keeps the bodies of its last 8 long records in memory, and each read names them, so that the hub sends others. It first kept only
one record's, and an independent test showed that reading another then undid a fetch. After
a declined answer, the hub sends a third of what had crossed by then.

**Cost.** Up to 16 MB of memory, for records that long. A longer one is whole only at a laptop.

**Test.** `a_few_reads_bring_a_phone_all_of_a_very_long_record` in `crates/lab/tests/lab/requests.rs`.
