# Repeating `revoke` used up a shelter's rulings on a device

Status: fixed

**How it showed.** In an independent test of recent fixes, a script repeated `revoke --undo-since` 130 times. After one `reinstate`, that shelter could not revoke the device again.

**Cause.** [Each repeat drew two more](revoke-after-a-restore-is-void.md) of the ruling's 256 rounds, and one annulment voids all that stand.

**Fix.** Repeats stop drawing once a quarter of the rounds that have not been annulled stand.

**Cost.** Later repeats (at first, those after the 32nd) added nothing, until they were [given a form of their own](revoke-after-many-repeats-does-nothing.md).

**Test.** `a_revocation_that_was_repeated_by_a_script_and_annulled_can_be_made_again` in `crates/replica/src/rulings.rs`.
