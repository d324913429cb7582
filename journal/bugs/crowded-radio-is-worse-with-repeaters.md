# Bursts on a crowded radio were late more often once members could stand in for their hub

Status: fixed

**How it showed.** Of 400 worlds (`hostile --crowded-radio --harm passing --from 21000`), 19 were late to a third disk,
where 9 had been at `0d8df1a`.

**Cause.** In part, a crowded radio made a hub seem silent for a second, so members sent their writes to a parked
vehicle as well, which crowded it more. The rest had [older causes](burst-on-a-crowded-radio-is-late.md).

**Fix.** A member with fresh writes no longer turns to a vehicle that is parked, which left 15 of the 400. With the older causes mended, 1 is left.

**Test.** `burst-beside-a-parked-drone.story`, in `crates/lab/tests/stories/mended`, fails without the first change.
