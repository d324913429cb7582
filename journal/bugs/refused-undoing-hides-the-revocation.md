# A refused `--undo-since` did not say that the device had been revoked

Status: fixed

**How it showed.** At a repaired shelter, `revoke --undo-since` exited 1 with only "catching up". An independent test of the operator's commands found it.

**Cause.** The ruling is made first, and the error of a later edit was printed alone.

**Fix.** The error says that the ruling stands, whom it cuts off, and that the command must be repeated to put back the rest.

**Cost.** None.

**Test.** `a_shelter_that_cannot_undo_yet_says_that_the_revocation_was_made` in `crates/cli/tests/cli/rulings.rs`.
