# Undoing a shelter's edits erased its volunteers' too

Status: fixed

**How it showed.** After `revoke north-desk --undo-since 3h`, a guest whom an honest volunteer had checked in was gone. The bug came with that option, and was never released. An independent attempt to break the option found it.

**Cause.** Every volunteer that the revocation had cut off counted as the thief.

**Fix.** Only the named device's edits are undone.

**Test.** `undoing_a_shelters_edits_leaves_its_volunteers_alone` in `crates/cli/tests/cli/rulings.rs`.
