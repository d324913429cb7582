# A small device took in more than it could index, and then failed every request

Status: fixed

**How it showed.** Independent tests brought 12,000 sightings to a 2 MB shelter, and 700 rosters to a 2 MB phone. Both failed every request, even after a restart. Once, one also ignored SIGTERM.

**Cause.** The check for room ignored the updates that were waiting to be indexed, and allowed for each update and not for each name. A handheld that read slices without keeping them still added their names. A request to stop was forgotten if the commit of the same turn failed.

**Fix.** The index says how much room it is owed, and every check counts that. A slice's estimate counts its names. A handheld that is nearly out of room drops old names for new. The request to stop is now kept. A store that is full all the same [still answers reads](full-drive-stops-reads.md).

**Test.** The stories `more-records-than-a-shelter-can-index` and `rosters-with-more-names-than-a-phone-has-room-for` in `crates/lab/tests/stories/mended`. Both failed before the fix.
