# Importing a sheet again undid the work of the desk

Status: fixed

**How it showed.** A corrected name and age were overwritten, and a guest who had left was checked in again. It was
found by an independent test of the desk.

**Cause.** Rows were compared with current values, and not with what was last imported.

**Fix.** Each imported guest and supply keeps digests of its row, and each exported row carries its own. Only cells that
differ from those are written. Where the desk has changed the same cell, both values stay.

**Cost.** The digests travel in summaries. Rows that were imported before the upgrade have none.

**Test.** `importing_again_changes_only_what_has_changed_in_the_file` in `crates/lab/tests/desk/sheets.rs`.
