# An import checked in again a guest who had left

Status: fixed

**How it showed.** A guest was checked out, and one letter of her name was corrected in a sheet or an export. The import checked her in again. So did a first list that had been saved before she left. It was found by an independent test of the clients.

**Cause.** A row was compared with a guest's details, which a check-out removes.

**Fix.** It is compared with the name and age in `left-as`. A guest whom no sheet has listed is checked in again, with a remark, unless the file was saved a minute or more before they left.

**Test.** `a_guest_who_has_left_is_not_checked_in_again_by_a_respelt_row_or_a_list_from_before` in `crates/lab/tests/desk/sheets.rs`.
