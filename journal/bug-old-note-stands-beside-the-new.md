# After the upgrade, a sheet's old note can stand beside its new one

Status: open, not tried

**How it showed.** In an independent test of the imports, a sheet changed "Insulin: 10 units" to 20 after the upgrade, and the guest had both, with a remark.
It takes a note from another sheet too, or dropping a second note.

**Cause.** [Keeping the staff's notes from before the upgrade](bug-sheet-erases-a-note-from-before-the-upgrade.md) caused it. A note that cannot be shown to be the sheet's is kept.

**Fix.** None yet. We kept that fix, since erasing a note in silence is worse than showing both.

**Test.** `known_bug_a_sheet_replaces_its_own_note_from_before_the_upgrade_while_it_drops_another` in `crates/lab/tests/desk/sheets.rs`.
