# A phone whose own records have outgrown its disk cannot read its edit of another

Status: open, tried

**How it showed.** A review of the checker found that a full phone said "unavailable here" of a record that it had edited, even beside a shelter. The promise allows that for 2 minutes.

**Cause.** The copy came in a refresh that did not fit, and a phone that cannot take a refresh shows nothing newer than its cache.

**Fix.** The phone now [declines such a copy](../edits-with-no-copy.md#a-phone-with-no-room), takes the rest of the refresh, and shows the shelter's copy while it is in range.
One case is left: others' edits to the phone's own records do not fit either. The shelter's copy may depend on those edits, so showing it would make the phone's own records unreadable,
which another promise forbids. The edit is kept and listed, and releasing some records ends it.
The phone could instead drop others' values from its own records, and show those as partial at the new version. That was not built. It puts the limit off without ending it, since a partial record must name each field that it lacks.
The same bound holds for a full phone that has shown a shelter's copy of a record that it edited, and says "unavailable here" again once it has left. It must take the edit while the edit itself fits, and the names of the record's fields need not fit.

**Test.** The story `full-phone-has-no-room-for-what-it-edited` in `crates/lab/tests/stories/mended`. `outgrown-phone-cannot-read-what-it-edited` and `full-phone-loses-sight-of-what-it-edited`, in `crates/lab/tests/stories/open`, are expected to fail.
