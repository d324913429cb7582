# What a vehicle's crew wrote stayed on one or two disks in most company

Status: fixed

**How it showed.** An independent test stood 23 trios of devices together, and searched every store. A truck that wrote
on the road and parked beside two phones kept the only copy. Of three vehicles together, two had their writes on two
disks.

**Cause.** Only a camp's hub looked for holders for what it had placed, and the vehicle at the centre of a group passed
nothing on.

**Fix.** A vehicle looks for holders too, and whoever takes a body from the vehicle that placed it looks for the third.

**Test.** `vehicles-write-in-any-company.story`, in `crates/lab/tests/stories/mended`. It fails without the fix.
