# A small drone's own write can stay on its one disk

Status: fixed

**How it showed.** In hostile world 130004103, with `--patchy --tiny-disks`, a drone of 993 KB wrote a sighting of 17 KB in a camp
with a laptop and three phones. After 40 minutes only the drone had it. The story also fails at `98ac347`. It was found by an
independent sweep of hostile worlds.

**Cause.** The drone was too full to place its own writes, so a passing truck had placed three earlier ones, and they were custodied. The part of the drone that watches fresh writes
(`hub/shortfall.rs`) did not know that, and asked its own outbox for them, to pass them round. The outbox does not answer for a write that is custodied. A writer that owes
an answer is asked for nothing more, so the fourth write was not asked for in the 2 minutes for which it was watched.

**Fix.** A hub or a vehicle stops watching a write of its own once its outbox calls that write custodied (`has_its_copies`).

**Cost.** None.

**Test.** `crates/lab/tests/stories/mended/small-drones-write-stays-on-one-disk.story` fails without the fix.
