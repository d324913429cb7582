# `revoke --undo-since` removed a supply's count altogether

Status: fixed

**How it showed.** In an independent test of the operator's tools, a thief set a quantity and a unit, and staff then corrected the unit and handed out 3 in one edit. After the undo the record had no quantity.

**Cause.** The undo took that edit to have corrected the quantity too, since it touched the field and replaced the thief's update. An amount replaces nothing.

**Fix.** Only an edit that sets or unsets a field counts as replacing its values.

**Test.** `an_amount_does_not_correct_a_thiefs_count` in `crates/replica/src/undoing/mod.rs`.
