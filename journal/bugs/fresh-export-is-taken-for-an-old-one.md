# An edit to a fresh export is ignored after the desk has undone the same edit

Status: fixed

**How it showed.** An independent test of the fixes to imports moved a guest from bed 1 to 7 in an export, moved her back at the desk, and made the same edit in a fresh export. The import said "already here", with no remark, and she stayed in bed 1. Commit 0d8df1a applies that edit. Any other new value in that cell makes a false dispute, which came with [the fix for corrected exports](export-corrected-back-is-ignored.md).

**Cause.** A guest's `version` is only the digests of the cells, so the fresh export has the old one's version. `Listed::base` then compares the row with the last imported copy of the old export.

**Fix.** The `version` of a guest or a supply also names the update that last imported an edited export of it. An export from after that import therefore never has the version of one from before.

**Cost.** The cell is 13 characters longer in such rows.

**Test.** `an_edit_that_the_desk_has_undone_can_be_made_again_in_a_fresh_export`, `a_fresh_export_makes_no_dispute_after_the_desk_has_undone_an_edit` and `a_count_that_the_desk_has_undone_can_be_made_again_in_a_fresh_export` in `crates/lab/tests/desk/sheets.rs`.
