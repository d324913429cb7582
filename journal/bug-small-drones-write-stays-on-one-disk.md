# A small drone's own write can stay on its one disk

Status: open, not tried

**How it showed.** In hostile world 130004103, with `--patchy --tiny-disks`, a drone of 993 KB wrote a sighting of 17 KB in a camp
with a laptop and three phones. After 40 minutes only the drone had it. The story also fails at `98ac347`. It was found by an
independent sweep of hostile worlds.

**Cause.** Not traced.

**Fix.** None yet.

**Test.** `crates/lab/tests/stories/open/small-drones-write-stays-on-one-disk.story` is expected to fail.
