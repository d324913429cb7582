# The desk's overlap of pages could skip all of a hub's hits

Status: fixed

**How it showed.** A page that was mostly a phone's own hits would have been followed by one that starts past the last of the
hub's. It was found by reading the fix to pages of hits.

**Cause.** A page's `next` holds two counts, and the desk took its overlap from the whole number.

**Fix.** It takes the overlap only from the count of the hub's hits.

**Test.** `the_overlap_of_pages_never_borrows_from_the_count_of_a_phones_own_hits` in `crates/desk/src/device.rs`. No test plays
it on a whole device.
