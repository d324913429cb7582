# Cut or misaligned files imported with no complaint

Status: fixed

**How it showed.** A PFIF file that was cut between two people exited with 0. `Water,1,200` set a count of 1. A
stocktake with no unit made a second stock. It was found by an independent test of the clients.

**Cause.** The end of the root element was not checked, cells beyond the headings were ignored, and an absent unit was
taken for a different one.

**Fix.** A file must close every tag. A row with more cells than headings is left out. An absent unit agrees with any,
and the row is left out if there are several.

**Test.** `a_file_that_is_cut_anywhere_is_not_taken_for_a_whole_one` in `crates/desk/src/exchange/pfif.rs`,
`a_row_with_more_cells_than_headings_is_bad` in `crates/desk/src/exchange/sheet.rs`, and
`a_stocktake_finds_its_stock_with_no_unit_and_counts_it_once` in `crates/lab/tests/desk/sheets.rs`.
