# Hand-outs that were logged during `revoke --undo-since` vanished from the count

Status: fixed

**How it showed.** In an independent test of the operator's tools, the desk went on handing out while the undo ran. 5000 less 56 hand-outs read 4964.

**Cause.** The undo worked out the count from the log, and wrote it later as a stocktake, which absorbed the amounts that had come in between.

**Fix.** The plan notes the sum of the amounts that it saw, and the device adds any later ones in the same step in which it writes the count. Honest amounts also stay where the field had no value before the thief set it.

**Test.** `amounts_that_come_while_a_count_is_being_put_back_still_count` in `crates/replica/src/undoing/mod.rs`.
