# A failed fill erased the desk's note of the last backup

Status: fixed

**How it showed.** In a walk through the desk, a drive was filled, and then a folder that did not exist was tried. The page no longer said when the backup had been made.

**Cause.** One row held the last fill, whether or not it had worked.

**Fix.** The last fill that was finished is kept too, and is shown under any later transfer once that has ended.

**Test.** `the_drive_page_waits_for_a_button_and_shows_a_doubtful_fill_as_a_warning_even_after_a_restart` in `crates/lab/tests/desk/backups.rs`.
