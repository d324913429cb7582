# A phone drops another district's summary that no shelter has

Status: open

**How it shows.** `floodline-lab hostile --districts --headquarters --from 77090117 --seeds 1` breaks Eviction once in 23,367 cases. h11 writes in a camp whose shelter has been revoked.
h4, a phone of another district, takes the summary in transit five minutes later, and drops it after four hours. Three phones and two trucks then have it, and no shelter has ever stored it.
The world breaks no other clause, so the write does reach every shelter in the end.

**Cause.** It is not known. The fleet is divided, so `Elsewhere::retention_of_segment` frees the copy only if it counts a shelter among the holders. Which shelter it counted, and why, has not been traced.

**Test.** The story `phone-drops-a-foreign-summary-that-no-shelter-has` is expected to fail. It is the first 1,060 lines of that world, and takes about 15 CPU seconds.
