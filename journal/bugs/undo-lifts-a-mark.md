# Undoing a thief's edits lifted "do not disclose"

Status: fixed

**How it showed.** After `revoke --undo-since`, the kiosk gave the place of a woman whom the phone's owner had marked.
It was found by an independent attempt to break the fixes.

**Cause.** The undo unset the field in the shelter's name, which is a lifting. It did not know a guest's mark for one at
all.

**Fix.** The undo leaves every mark's field alone. A revoked device's lifting has no effect anyway.

**Test.** `undoing_a_thiefs_edits_lifts_no_mark` in `crates/lab/tests/desk/protecting.rs`.
