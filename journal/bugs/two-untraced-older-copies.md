# In two stories a small device ended with an older copy of a record

Status: fixed

**How it showed.** Two hostile worlds broke `Identical`. In one (8300893, with `--harm two-losses --patchy`), a drone of 1.4 MB ended with an older copy of the record that its sighting is about. Its story fails at `83838f7`. In the other (8701038, with `--harm two-losses --tiny-disks`), a phone of 750 KB ended with an older, partial copy. Its story holds at `83838f7`, and failed on a later build.

**Cause.** Each was traced on a commit where it fails. At `83838f7`, the drone is full, so its log and its cache stop at place 43 of 58. That is [the full vehicle's stale record](full-vehicle-shows-a-stale-record.md). With that fix, the trace shows the drone asking the shelter for a refresh, and getting it.

At `04c803e`, the phone has [lent the room](room-set-aside-takes-no-third-copy.md) that its own writes will take in its cache. It counted on a shelter, a truck and a drone to take the copies back, but the drone is full for good. The refresh needs 81 KB that never come free.
That cause was still there at `98ac347`, where only timing hid it: a new story fails there in the same way.

**Fix.** Unless its fleet has three shelters or trucks, a device lends only the room that its cache can do without (`leaving_for_others`, in `room.rs`). Lending nothing in such a fleet was tried first, and left writes on two disks.

**Cost.** Where a drone is the third firm holder, a phone that has no more to lend refuses a third copy, as one in a smaller fleet does. Of nine variants of the new story, three ended stale before. None does now, and in one a third copy is late.

**Test.** The story `room-is-not-lent-on-a-drones-word` in `crates/lab/tests/stories/mended` fails at `98ac347`. The first two stories are there too: `small-drone-keeps-a-stale-subject` and `small-phone-ends-with-an-older-copy`.
