# A stocktake at a repaired laptop had an earlier hand-out taken off again

Status: fixed

**How it showed.** In an independent test of the repairs, a laptop showed 80 after a hand-out of 20, and lost that entry to damage. A new session counted 75. When the hand-out came back, every device showed 55, with no dispute.

**Cause.** A stocktake takes the place of the amounts in the device's copy, and that copy had [gone back](repaired-keeper-shows-an-older-version.md).

**Fix.** While the device waits for what it had shown, an edit that sets a number or clears a field in a record from before the repair answers "catching up". So it does while one of the record's own edits is stranded, which an independent test of the fix found to be missing.

**Cost.** Such an edit waits for the device to catch up, or for `carry-on`. Hand-outs and other edits do not.

**Test.** `a_stocktake_waits_for_a_hand_out_that_damage_has_taken` and `a_stocktake_waits_for_a_stranded_hand_out` in `crates/replica/src/salvage/wait/tests.rs`.
