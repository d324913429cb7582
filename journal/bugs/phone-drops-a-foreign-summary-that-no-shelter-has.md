# A phone drops another district's summary that no shelter has

Status: open

**How it shows.** `floodline-lab hostile --districts --headquarters --from 77090117 --seeds 1` breaks Eviction once in 23,367 cases. h11 writes in a camp whose shelter has been revoked.
h4, a phone of another district, takes the summary in transit five minutes later, and drops it after four hours. Three phones and two trucks then have it, and no shelter has ever stored it.
The world breaks no other clause, so the write does reach every shelter in the end.

**Cause.** The copy goes at the instant at which h4 crashes. The story passes without that crash, and the drop comes 30 seconds later if the crash does. So it appears that h4 had the segment only in memory.
`Transit::put_segment` allows that for an uncustodied segment in a divided fleet, since [a segment that does not fit the disk](restart-loses-what-is-carried-in-memory.md) has no other way across a border.
No receipt speaks of such a copy, so no device counted on it.

**Why it is open.** If the phone refused such a segment, a border that only full phones cross would let no large segment through.

**Test.** The story `phone-drops-a-foreign-summary-that-no-shelter-has` is expected to fail. It is the first 1,060 lines of that world, and takes about 15 CPU seconds.
