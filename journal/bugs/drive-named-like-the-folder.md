# A drive that was mounted as `floodline-drive` could not be taken under another name

Status: fixed

**How it showed.** An independent test in Chromium found it. Its boxes were written at its top.

**Cause.** The name alone made it stand for Floodline's own folder.

**Fix.** It must also have boxes in it.

**Test.** `a_drive_that_is_named_like_floodlines_own_folder_can_be_taken_under_another_name` in `crates/lab/tests/desk/backups.rs`.
