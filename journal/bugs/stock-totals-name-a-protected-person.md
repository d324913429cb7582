# The file of stock totals named a protected person

Status: fixed

**How it showed.** An independent tester, a model, entered the supply "Insulin for Ana Ruiz" and marked her. The export of supplies left it out, but `/overview/stock-totals.csv` had it.

**Cause.** The totals were taken to name nobody, so they passed through no screen.

**Fix.** Each item and unit passes the gate of its reader, and a file's is the public's.

**Test.** `the_file_of_stock_totals_leaves_out_an_item_or_a_unit_that_names_a_protected_person` in `crates/lab/tests/desk/overview.rs`.
