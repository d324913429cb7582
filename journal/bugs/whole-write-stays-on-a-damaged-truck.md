# A write stays on a truck once damage has taken its signature and the segment before it

Status: open

**How it showed.** In the simulator, with 1 of the seeds 1 to 40, the story `small-camp-drowns-and-its-truck-is-damaged` ended with a write that only the truck held. It takes four losses: both devices of a camp, and two rounds of damage on the one truck that has its news.

**Cause.** The first damage takes the segment before the write's, so no log can take the write where it is. The second takes all of `Table::Pasts`, which had the write's own signature and dependencies, so it cannot be given another position either.
That leaves the truck as in [the bug in which those rows never cross](writes-behind-a-lost-update-stay-put.md).

**Why it is open.** Nothing that is left says whether the write depends on the lost segment, so showing it could break causal order. A second copy of those rows would make this rarer, at the cost of room. That was not tried.

**Test.** The story `open/whole-write-stays-on-a-damaged-truck` is expected to fail.
