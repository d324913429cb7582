# Correcting a unit or an item in an export doubled the stock

Status: fixed

**How it showed.** `kg` was changed to `bags` in an export, and the import made a second supply beside the first. It was found by an independent test of the clients.

**Cause.** Such a row was taken for [a copy that had been filled in for something else](csv-id-overrides-the-row.md).

**Fix.** If its item or its count is as exported, and no other row of the file is for that supply, it is left out by name. The message says how to correct the supply, or to add another.

**Cost.** An export still cannot rename a supply. A row whose item and count have both changed is still a new supply.

**Test.** `a_name_or_a_unit_that_is_corrected_in_an_export_does_not_double_the_stock` in `crates/lab/tests/desk/sheets.rs`.
