# In one valley with faults, some records never became whole at three shelters

Status: fixed

**How it showed.** `valley-100 --faults --seed 41` broke `WholeAtThree` at 0d8df1a, and 4 sightings were never opened. In the simulator it did so for 115 of 12,584 records shortly before 83838f7,
and for 80 of 12,581 at 98ac347. Every other clause held, no write was lost, and every sighting was found.

**Cause.** After one truck is lost, two camps reach the rest by one other truck. It passes the nearest shelter six times, and a camp with no laptop seven times. We traced every parcel across those passes.

- The two camps wrote 35 MB of creates and 2.5 MB of edits, and all six passes of the shelter were full. Edits took their turn behind creates, and those that were lasting came last.
  In the last two passes, 14 MB of creates crossed one way while 357 KB of edits waited to go the other.
- The camp with no laptop holds a twentieth of a phone's disk for other routes. That was taken by loads for a drone when the drone offered its own, and it was not asked again once it had taken them.
- The 4 sightings were written in that camp. Its keepers had let go of their text, which was lasting days away from the asker. The writers still had it, but members do not hear asks.
- A few records were the checker's mistake. It left them out of its closing reads, and then judged them by a single shelter that the lab was still polling.

**Fix.** Edits' text [crosses a camp with no laptop](edits-stop-at-a-camp-with-no-laptop.md), as does a parcel that a vehicle has carried for 36 hours. A light parcel of edits that is 36 hours old goes ahead of other parcels (`Offer::rank`).
A hub asks a vehicle to offer again once it has taken a waiting load (`invite_swap`), and asks a writer for a body that has been sent for (`hub/asking_writers.rs`).
The checker's closing reads include every record that was read in the last two hours, though in a run that is split over hosts only that host's shelters are asked.

That invitation waits until the vehicle has sent its other loads, since a peer with loads queued does not start its offers again. In the simulator, the valley now keeps every clause, and every sighting that could be opened is.

**Cost.** In that valley, the 95th percentile of the time for a body to leave its camp rose from 53 to 61 hours, and 10,479 of 148,878 bodies had not reached three shelters by the end, where 6,239 had not.
Fewer writes were never called lasting: 25,840, where there were 73,388. The times to find were the same. The wire version is 10.

**Test.** In `crates/lab/tests/stories/mended`, `full-passes-beside-an-idle-route`, `edits-wait-behind-a-backlog-of-creates`, `full-hub-swaps-loads-with-a-truck`, `swap-is-invited-while-the-truck-is-sending` and `only-the-writer-has-the-text-nearby` each fail without their fix.
No test plays the whole valley, or the checker's mistake.
