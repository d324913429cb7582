# A phone drops another district's summary that no shelter has

Status: fixed

**How it showed.** `floodline-lab hostile --districts --headquarters --from 77090117 --seeds 1` breaks Eviction once in 23,367 cases. h11 writes in a camp whose shelter has been revoked.
h4, a phone of another district, takes the summary in transit five minutes later, and drops it after four hours. Three phones and two trucks then have it, and no shelter has ever stored it.
The world breaks no other clause, so the write does reach every shelter in the end.

**Cause.** The copy goes at the instant at which h4 crashes. The story passes without that crash, and the drop comes 30 seconds later if the crash does. So it appears that h4 had the segment only in memory.
`Transit::put_segment` allows that for an uncustodied segment in a divided fleet, since [a segment that does not fit the disk](restart-loses-what-is-carried-in-memory.md) has no other way across a border.
No receipt speaks of such a copy, so no device counted on it.

**Fix.** A pinned copy is always on the disk. A small device in a divided fleet may go beyond its share for a pinned segment, as long as its own writes keep the 18% that their promise needs. Otherwise it refuses the segment, and the sender keeps it. Going beyond the share alone, with memory as a fallback, did not mend the story.

**Cost.** A phone that has no such room carries an uncustodied segment only once three others have it, one of them a shelter.

**Test.** The story `phone-drops-a-foreign-summary-that-no-shelter-has`, which is the first 1,060 lines of that world.
