# A stock that is moved beside the same item is taken for its twin

Status: open

**How it showed.** An independent test imported rice at two places, and moved one stock to the other place. The totals had 100, and not 200.

**Cause.** Imported supplies are twins by their present place and item.

**Fix.** None has been tried.

**Test.** `known_bug_a_stock_that_is_moved_beside_another_is_not_its_twin` in `crates/lab/tests/desk/twins.rs`.
