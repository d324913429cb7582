# A lone phone shows its own sighting without the record that it is about

Status: open, tried

**How it showed.** The checker's `About` clause has had to excuse it. A phone shows a report, lets go of it for want of room, and with no hub in range logs a sighting about it.

**Cause.** It must show its own write, and it has no copy of the subject.

**Fix.** None is possible, so none was built. A phone can be shown more records than its disk holds, and any of them may be named in a later sighting. Keeping only a summary of each puts that off, but does not end it, and an old summary could not be shown
once the phone had shown anything that may depend on a newer one. With no copy and no hub, the phone can do one of three things, and each breaks a promise: refuse the sighting, hide its own write, or show it without its subject.
We keep the last, which loses nothing. The subject comes back when the phone next meets a hub. A 64 MB phone keeps the last 8,192 records that it showed.

**Test.** The story `own-sighting-without-its-subject` in `crates/lab/tests/stories/open`.
