# Of two rows for one supply, only the last was kept

Status: fixed

**How it showed.** Both rows were counted as imported. It was found by an independent test of the desk.

**Cause.** Each row set the quantity in turn.

**Fix.** The second row is left out, and names the line of the first.

**Test.** `a_stocktake_finds_its_stock_with_no_unit_and_counts_it_once` in `crates/lab/tests/desk/sheets.rs`.
