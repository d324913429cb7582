# A blind edit to a wiped device's new record can read as unavailable when it could be partial

Status: open, tried

**How it showed.** By trying to break the fix for [the general case](blind-edit-needlessly-unavailable.md). A device loses its disk, and creates a record before it has caught up. A phone that has no copy and no hub edits that record,
and answers "unavailable here" with its edits listed, though it has shown nothing since the record was created. Nothing is lost, and no value is wrong.

**Cause.** A phone's horizon has one number for each device. The wiped device numbers its writes from the start again, so its new record looks older than the horizon.

**Fix.** The horizon that was built cannot tell. It would have to name every run of every device, which is about 9 bytes for each restart in the fleet, sent to every phone. A cheaper design would flag, in its id, each run that began on an empty disk, and name only those. It was not built: it changes a stored row and a link message, and still misses a disk that was rolled back. The checker does not excuse this.

**Test.** The story `blind-edit-to-a-wiped-phones-new-record` in `crates/lab/tests/stories/open`.
