# Columns that were not known vanished

Status: fixed

**How it showed.** "Insulin twice a day" was stored nowhere, and nothing said so. It was found by an independent test of
the desk.

**Cause.** Only known columns were read.

**Fix.** Other columns are kept as notes, which are shown and exported. A remark names them.

**Test.** `odd_cells_and_unknown_columns_stay_with_their_guest` in `crates/lab/tests/desk/sheets.rs`.
