# A list of people with a column "Deceased" is doubled or disputed after an upgrade

Status: fixed

**How it showed.** An independent test of the desk imported one file before and after an upgrade. Rows with no age were added again, and the rest became disputes.

**Cause.** The cell's note had become `died: no`, where it used to have the file's heading. Rows are known again partly by their notes.

**Fix.** The note has the file's heading again.

**Test.** `a_list_is_known_again_once_its_column_of_deaths_is_understood` in `crates/lab/tests/desk/answers.rs`.
