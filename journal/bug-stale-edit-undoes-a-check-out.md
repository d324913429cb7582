# A stale edit through the API can undo a check-out

Status: open, tried

**How it showed.** Two guests were checked in by one edit. A client read the roster, somebody checked one out, and the client then
changed that guest's bed. She was on the roster again, with no dispute. The reply did list the check-out as replaced. It was found
by an independent test of the fixes to edits and searches.

**Cause.** A removal that stands alone is not shown, so no client can name it. `seen` is the same list whether the client read the
record before the removal or after it, as long as the removed value's update still has another value.

**Fix.** The case of an update with one value is fixed. The rest cannot be told apart from `seen` alone. Never replacing such a
removal would turn every field that is filled in again into a dispute. It needs the edit to name the version that its client read.

**Test.** `known_bug_a_stale_edit_disagrees_with_the_removal_of_one_of_several_values` in `crates/record/tests/records.rs`.
