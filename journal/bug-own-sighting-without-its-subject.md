# A lone phone shows its own sighting without the record that it is about

Status: open, not tried

**How it showed.** The checker's `About` clause has had to excuse it. A phone shows a report, lets go of it for want of room, and with no hub in range logs a sighting about it.

**Cause.** It must show its own write, and it has no copy of the subject. Only refusing the sighting would avoid that, and a finite disk cannot keep all that it has shown.

**Fix.** None. The subject comes back when the phone next meets a hub. A 64 MB phone keeps the last 8,192 records that it showed.

**Test.** The story `own-sighting-without-its-subject` in `crates/lab/tests/stories/open`.
