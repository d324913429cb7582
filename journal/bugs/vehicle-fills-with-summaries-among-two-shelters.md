# With fewer than three shelters, a vehicle that is full of summaries carries no more news

Status: open, not tried

**How it showed.** An independent test drew 400 worlds with two routes. Six had two shelters and vehicles of 0.7 to 1 MB that filled with summaries, after which new writes stayed in their camp. Nothing was lost, and those writes were still called only saved.

**Cause.** A summary may go only once three shelters have it, or three devices of a firmer role hold its write. With two shelters, a truck's copy is the third for good, and so is a drone's if there is no truck with room.
The summaries of the fleet's whole history must therefore fit on a vehicle.

**Why it is open.** Letting go at two shelters would break `Survives`, since the vehicle's receipts say that it has each write's past. A full vehicle would have to carry slices that it does not pledge, and drop them after delivery,
as it does [with parcels](drone-fills-for-good.md). That changes what a log's floor stands for, and we had no time to make it safe.

**Test.** `crates/lab/tests/stories/open/vehicle-fills-with-summaries-among-two-shelters.story` is expected to fail.
