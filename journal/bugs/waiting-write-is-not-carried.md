# A write that waits for its dependencies stayed in its camp

Status: fixed

**How it showed.** An independent test of replication, on real processes, found it. A phone read a report in one camp
and logged a sighting in another. Three passes of a truck left the sighting behind, and it was lost with that camp.

**Cause.** A write whose dependencies the hub lacks has no place, so it is in no slice. The hub gave such writes to a
vehicle only when the camp had too few keepers.

**Fix.** After the summaries, a hub lists its unplaced writes to every vehicle or shelter that it meets, and sends those
that the peer lacks (`exchange/carrying.rs`). A vehicle leaves each at two shelters. After a day of waiting, every
holder offers it to every shelter and vehicle.

**Cost.** Each holder places the write when its dependencies come, so it may get several places. It is applied once. A
contact carries at most 2 MB of such writes at a time, and about 10 bytes for each that is listed.

**Test.** `waiting-write-leaves-with-the-truck.story` and `waiting-write-is-left-at-a-third-shelter.story`, in
`crates/lab/tests/stories/mended`. Each fails without the fix.
