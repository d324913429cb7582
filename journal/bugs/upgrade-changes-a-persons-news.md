# The upgrade put a found person back on the missing list, or hid her place

Status: fixed

**How it showed.** In an independent test of the fixes to the desk, records from the release before were read in another order, with no new write.

**Cause.** Two fixes asked for evidence that the earlier release never wrote: the labels of all of an entry's statuses, and `follows/place`.

**Fix.** A list in `follows` now has `*` if it names every status. The stricter rules apply only beside such a list.

**Cost.** Where a report's status came from the API or an earlier release, a place from another device with no `follows/place` is still ordered by the clocks.

**Test.** `what_an_earlier_release_wrote_keeps_its_order` in `crates/lab/tests/desk/telling.rs`.
