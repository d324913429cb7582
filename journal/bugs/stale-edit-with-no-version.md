# A stale edit that names no version can fill in a field that was cleared since

Status: fixed

**How it showed.** A client reads a report, somebody unsets its `contact`, and the client sets `contact` with its old `seen` and
no `version`. The new value stands alone. The reply lists the removal as replaced. This is what is left of [the undone
check-out](stale-edit-undoes-a-check-out.md). It was found by an independent test of the fixes to edits and searches.

**Cause.** That request is byte for byte the one that a client sends if it reads the report after the removal and fills the field
in again.

**Fix.** No device can tell the two apart, so it no longer guesses. Without a `version`, a removal stays beside the new value as a dispute, unless `seen` names it or is empty. A writer that saw no value cannot be bringing one back.

**Cost.** A client that sends `seen` and no `version` makes a needless dispute when it fills in a cleared field. Sending the `version` avoids that.

**Test.** `a_stale_edit_that_names_no_version_disagrees_with_any_removal` in `crates/record/tests/records.rs`.
