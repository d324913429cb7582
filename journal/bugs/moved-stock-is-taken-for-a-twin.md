# A stock that is moved beside the same item is taken for its twin

Status: open, partly fixed

**How it showed.** An independent test imported rice at two places, and moved one stock to the other place. The totals had 100, and not 200.

**Cause.** Imported supplies were twins by their present place and item.

**Fix.** They are twins by the place and the item that they were imported with. So two versions of a file that spell an item differently stay two stocks after the spelling is corrected.

Two variants in the same independent test still give wrong totals, as they did before the fix. They have not been traced, and have no test here.

**Test.** `a_stock_that_is_moved_beside_another_is_not_its_twin` in `crates/lab/tests/desk/twins.rs`.
