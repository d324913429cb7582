# Three small faults of the Drive page and of invitations

Status: fixed

**How it showed.** An independent test in Chromium found these. Enter in the Drive page's field runs Fill, even for somebody who means to restore. That page
forgets the last backup at a restart. An invitation's minutes are said to run from 0, and 0 is refused.

**Cause.** Enter presses a form's first button. The last transfer was only in memory. The message was that of any number.

**Fix.** Enter presses neither button. The last fill is kept in one of the desk's rows. Invitations have a message with their own bounds.

**Test.** `the_drive_page_waits_for_a_button_and_shows_a_doubtful_fill_as_a_warning_even_after_a_restart` and `an_invitation_for_no_time_is_refused_with_the_true_bounds` in `crates/lab/tests/desk/backups.rs`.
