# In one valley with faults, some records never became whole at three shelters

Status: open, tried

**How it showed.** `valley-100 --faults --seed 41` broke `WholeAtThree` at 0d8df1a, and 4 sightings were never opened. In the simulator, on a build from shortly before 83838f7, it did so again: for 115 of 12,584 records.
Every other clause held, no write was lost, and every sighting was found.

**Cause.** After one truck is lost, two camps reach the rest by one other truck. It passes the nearest shelter on the far side six times, and for the last time 72 hours before the run ends. Each of those passes was full,
and the bodies of edits that are already lasting go last. So in the records that we looked at, the create was whole at shelters on one side, and an edit's text was still on the other.
The same truck also passes a camp with no laptop, and its last four passes there were nearly empty. [No edit's text could cross such a camp](bug-edits-stop-at-a-camp-with-no-laptop.md), and other bodies stayed with the better score.
The 4 sightings were written in that camp, and were asked for at a shelter behind the same truck.

At least 7 of the 115 are the checker's mistake. It leaves some records out of its closing reads, and then judged those by one late read that the lab had made at a single shelter.

**Fix.** Edits' text now crosses a camp with no laptop. So does a parcel that a vehicle has carried for 36 hours without its becoming lasting, though that vehicle has the better score.
That was not enough. At e034645 the valley still breaks `WholeAtThree`, for 80 of 12,581 records, and 4 sightings that could have been opened never were. We have not traced those, but a busy handheld hub passes on at most a twentieth of its disk at a time, and the run has few passes left by then.

**Test.** `full-passes-beside-an-idle-route.story`, in `crates/lab/tests/stories/mended`, fails without the second change. No test plays the whole valley.
