# A later sighting raised no alert, though a search found it

Status: fixed

**How it showed.** It was a documented limit. With ten other Michaels reported, the family of Michael Morison was not told of Michael Morris.

**Cause.** A standing search ran again only if a quicker matcher woke it, and that misses some names.

**Fix.** After anybody has arrived, a shelter runs its families' searches again once it is idle, at most every 20 seconds.

**Cost and limits.** These runs are held to about a thirtieth of the time, so with many searches such an alert is late. Imported reports get none. A name that a search does not call likely still raises no alert.

**Test.** `a_family_is_told_of_a_later_sighting_that_only_a_search_finds` in `crates/lab/tests/desk/second_looks.rs`.
