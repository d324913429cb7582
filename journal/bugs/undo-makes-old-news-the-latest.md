# Undoing a thief's edits made old news the latest

Status: fixed

**How it showed.** After `revoke --undo-since` a found woman was missing again, and the kiosk gave an old place. A
status that staff had since corrected came back. It was found by an independent attempt to break the fixes.

**Cause.** An old value was put back as a new edit, and so was dated now. An honest edit that replaced a suspect one did
not count as replacing what lay under it.

**Fix.** A status, a place or a guest is put back with `restored/FIELD`, which the desk dates it by. What an honest edit
replaced through suspect ones stays replaced.

**Test.** `news_that_is_put_back_after_vandalism_is_as_old_as_it_was` in `crates/lab/tests/desk/telling.rs`;
`undoing_does_not_bring_back_what_staff_have_since_corrected` in `crates/lab/tests/desk/telling.rs`.
