# A small drone that keeps meeting a lagging truck brings its camp no news

Status: open, not tried

**How it showed.** An independent test of [the fix for far routes](far-route-falls-behind-a-camp-of-phones.md) found it in 1 of 193 drawn worlds, and repeated it on real processes. A drone of 700 KB serves a camp with no laptop, and at each tour meets a truck for only 15 KB.
The camp missed all 80 sightings of tours 30 to 109, where it missed none at `ce75612`. It passes if the truck stays away, or meets the drone for a whole pass. Nothing is lost.

**Cause.** Not traced. The truck never catches up, so the drone may go on fetching old slices for it.

**Fix.** None yet. We kept the other fix, since its bug cut shelters off with whole passes and ordinary disks.

**Cost.** None.

**Test.** `crates/lab/tests/stories/open/drone-that-helps-a-truck-starves-its-camp.story` is expected to fail.
