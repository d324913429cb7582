# A small drone that keeps meeting a lagging truck brings its camp no news

Status: fixed

**How it showed.** An independent test of [the fix for far routes](far-route-falls-behind-a-camp-of-phones.md) found it in 1 of 193 drawn worlds, and repeated it on real processes. A drone of 700 KB serves a camp with no laptop, and at each tour meets a truck for only 15 KB.
The camp missed all 80 sightings of tours 30 to 109, where it missed none at `ce75612`. It passes if the truck stays away, or meets the drone for a whole pass. Nothing is lost.

**Cause.** The camp's hub was behind the drone's floor, and would have skipped ahead after 48 hours with no slice. But at each pass the drone gave it one of the old slices that it had fetched for the truck.

**Fix.** A handheld or a drone is not given the slices that a carrier has [in transit](../transit.md) for others, unless that carrier's log has stalled.

**Test.** `crates/lab/tests/stories/mended/drone-that-helps-a-truck-starves-its-camp.story` fails without the fix.
