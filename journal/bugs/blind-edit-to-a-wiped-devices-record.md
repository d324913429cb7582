# A blind edit to a wiped device's new record can read as unavailable when it could be partial

Status: fixed

**How it showed.** By trying to break the fix for [the general case](blind-edit-needlessly-unavailable.md). A device loses its disk, and creates a record before it has caught up. A phone that has no copy and no hub edits that record,
and answers "unavailable here" with its edits listed, though it has shown nothing since the record was created. Nothing is lost, and no value is wrong.

**Cause.** A phone's horizon has one number for each device. The wiped device numbers its writes from the start again, so its new record looks older than the horizon.

**Fix.** The horizon is gone, and "unavailable here" is now the right answer, because [an edit with no copy is never shown as a version](../edits-with-no-copy.md).

**Test.** The story `blind-edit-to-a-wiped-phones-new-record` in `crates/lab/tests/stories/mended`.
