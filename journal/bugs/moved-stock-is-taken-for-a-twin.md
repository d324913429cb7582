# A stock that is moved beside the same item is taken for its twin

Status: fixed

**How it showed.** An independent test imported rice at two places, and moved one stock to the other place. The totals had 100, and not 200. It also imported a new count at the place that a stock had left. That became a dispute on the moved stock, or was left out as a repeat, even with `--namesakes new`.

**Cause.** Imported supplies were twins by their present place and item. A row matched any place that a supply had ever had, as surely as its present one.

**Fix.** Supplies are twins by the place and the item that they were imported with, unless the later import knew of the earlier supply: it then writes `imported-pile`. A row for the present place has the first claim on a supply. A new count at a former place is asked about, because a move cannot be told from a renaming, and taking it for a new stock would double a renamed one. The cost is that question, each time a sheet has a new count under a place's old name.

**Test.** `a_stock_that_is_moved_beside_another_is_not_its_twin` in `crates/lab/tests/desk/twins.rs`, and `a_new_count_at_a_place_that_a_stock_has_left_is_a_second_stock_or_is_asked_about` in `crates/lab/tests/desk/twin_stock.rs`.
