# Twin stocks that are both in dispute are listed and counted twice

Status: fixed

**How it showed.** An independent test of the desk and its imports had two shelters each import 100, hand out 15 and import 70. The totals had 140.

**Cause.** A copy with amounts and two counts was not one that another could stand for. Settling the dispute on both copies had the same effect.

**Fix.** [Twin supplies act as one record](twin-stocktakes-add-hand-outs-back.md), whatever has been done to their counts.

**Test.** `twins_are_one_stock_while_both_are_in_dispute_and_after_both_are_settled` in `crates/lab/tests/desk/twin_stock.rs`.
