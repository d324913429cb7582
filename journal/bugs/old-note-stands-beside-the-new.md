# After the upgrade, a sheet's old note can stand beside its new one

Status: fixed

**How it showed.** In an independent test of the imports, a sheet changed "Insulin: 10 units" to 20 after the upgrade, and the guest had both, with a remark.
It takes a note from another sheet too, or dropping a second note.

**Cause.** [Keeping the staff's notes from before the upgrade](sheet-erases-a-note-from-before-the-upgrade.md) caused it. A note that cannot be shown to be the sheet's is kept.

**Fix.** The digest of the last row is tried against all of the notes, and against each heading's, so more of them are shown to be the sheet's and are replaced. Any other is [marked as earlier](sheet-erases-a-note-from-before-the-upgrade.md).

**Test.** `a_sheet_replaces_its_own_note_from_before_the_upgrade_while_it_drops_another` and `a_sheet_replaces_its_own_notes_whatever_they_look_like_and_marks_those_of_unknown_source` in `crates/lab/tests/desk/sheets.rs`.
