# Bursts on a crowded radio were late more often once members could stand in for their hub

Status: open, tried

**How it showed.** Of 400 worlds (`hostile --crowded-radio --harm passing --from 21000`), 19 were late to a third disk,
where 9 had been at `0d8df1a`.

**Cause.** In part, a crowded radio made a hub seem silent for a second, so members sent their writes to a parked
vehicle as well, which crowded it more. The rest is not traced. Seeds 21091 and 21175 fail even with the pings and the
standing in switched off.

**Fix.** A member with fresh writes no longer turns to a vehicle that is parked. That leaves 15 of the 400, which is
still worse than before. The README's known issues have what a user sees.

**Test.** `burst-beside-a-parked-drone.story`, in `crates/lab/tests/stories/mended`, fails without that change.
