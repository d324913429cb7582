# With fewer than three shelters, a vehicle that is full of summaries carries no more news

Status: fixed

**How it showed.** An independent test drew 400 worlds with two routes. Six had two shelters and vehicles of 0.7 to 1 MB that filled with summaries, after which new writes stayed in their camp. Nothing was lost, and those writes were still called only saved.

**Cause.** A summary may go only once three shelters have it, or three devices of a firmer role hold its write. With two shelters, a truck's copy is the third for good, and so is a drone's if there is no truck with room.
The summaries of the fleet's whole history must therefore fit on a vehicle.

**Fix.** A vehicle whose log has no room carries further slices [in transit](../transit.md), for each peer on its route.

**Test.** `crates/lab/tests/stories/mended/vehicle-fills-with-summaries-among-two-shelters.story` fails without the fix.
