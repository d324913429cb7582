# A parked truck's own write stayed on two disks

Status: fixed

**How it showed.** An independent test of replication, on real processes, found it. A crew logged a sighting while
parked among a laptop and three phones. Its text was lost with the truck and the laptop.

**Cause.** A hub gave its keepers only the bodies that were written in the camp, and a vehicle's never counted as that.
A vehicle did not look for holders for its own writes either.

**Fix.** A vehicle offers what it has placed itself to whichever hubs it meets, until it has two other holders. A hub
treats those bodies as its camp's own. The keepers' receipts reach the vehicle as described in [the visiting
laptop](visiting-laptop-is-never-custodied.md).

**Test.** `parked-truck-writes.story`, in `crates/lab/tests/stories/mended`. It fails without the fix.
