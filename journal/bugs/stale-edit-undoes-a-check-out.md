# A stale edit through the API can undo a check-out

Status: fixed

**How it showed.** Two guests were checked in by one edit. A client read the roster, somebody checked one out, and the client then
changed that guest's bed. She was on the roster again, with no dispute. It was found by an independent test of the fixes to edits
and searches.

**Cause.** A removal that stands alone is not among a record's values, so a client does not name it in `seen`. That list is the
same whether the client read the record before the removal or after it, as long as the removed value's update still has another
value. The device guessed that the client had read it after.

**Fix.** An edit may now name the `version` that it read, and then replaces a removal only if the record has not changed since.
The desk's form does so. Without a version, a check-out is replaced only if `seen` names it, as a read's `departed` allows, or is
empty. [Other fields](stale-edit-with-no-version.md) need the version.

**Cost.** Filling in a cleared field makes a needless dispute if the record changed while the form was open. So does checking a
guest in again under the same field, with `seen` but neither the version nor the check-out.

**Test.** `a_stale_edit_disagrees_with_the_removal_of_one_of_several_values` in `crates/record/tests/records.rs`, and
`an_edit_that_names_its_version_does_not_undo_a_later_removal` in `crates/lab/tests/lab/requests.rs`.
