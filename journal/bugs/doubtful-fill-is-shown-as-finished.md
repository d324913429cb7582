# The Drive page shows a doubtful fill as a success

Status: fixed

**How it showed.** An independent test in Chromium found this. A fill with the drive unplugged from its usual folder, or with a damaged file on it, ended in a
green "Finished". Only the last line gave the doubt.

**Cause.** The desk was given only a success or a failure, with the doubts inside the text.

**Fix.** `DriveReport` has a third outcome, which the page shows as a warning, with the doubts first.

**Test.** `the_drive_page_waits_for_a_button_and_shows_a_doubtful_fill_as_a_warning_even_after_a_restart` in `crates/lab/tests/desk/backups.rs`.
