# A parked vehicle's write stayed on too few disks while the camp's hub hung

Status: fixed

**How it showed.** Hostile world 128001499, with `--patchy`, broke `ThreeDisks`.

**Cause.** A vehicle's writes get their copies through the hub. Idle members do not notice that their hub has hung, and the vehicle's beacon went on saying that it was linked to that hub.

**Fix.** A vehicle with a write that is short of copies pings its hubs, and leaves any that does not answer out of its beacon. The members then check on their hub, and elect another.

**Test.** `parked-drone-writes-beside-a-hung-laptop.story`, in `crates/lab/tests/stories/mended`, fails without the fix.
