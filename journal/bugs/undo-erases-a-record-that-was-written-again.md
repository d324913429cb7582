# Undoing a stolen shelter's edits erased an honest report that it had written again

Status: fixed

**How it showed.** An independent attempt to break [the fix for doubled records](two-rulings-double-a-record.md), which introduced it, revoked a shelter that had ruled on a phone's report. The undo unset every field, and the original stayed empty when it arrived. Where an original and its stand-in had both been overwritten, the undo also put the value back twice.

**Cause.** A stand-in for a create is now an edit, so the undo took it for the revoked device's own. Twins fall together, so undoing it undid the original.

**Fix.** A stand-in for a create, or for an edit by a device that is not revoked, is undone only if its original is here and says something else. The fields of one whose original edit is missing are listed to be checked by hand. Twins are put back as one value.

**Test.** `what_a_revoked_device_wrote_again_for_another_is_not_undone` and `twins_are_put_back_as_one_value` in `crates/replica/src/undoing/mod.rs`.
