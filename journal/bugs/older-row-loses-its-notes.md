# A row that was left out for its old bed lost its note of an allergy

Status: fixed

**How it showed.** A list of allergies had the bed that a guest had since left. Its row was left out by name, and the allergy was never stored. It was found by reading the cost of [an earlier fix](skipped-version-undoes-a-later-one.md).

**Cause.** A row was applied whole or not at all.

**Fix.** The row of a sheet with other columns still adds its notes, if that replaces none and no later version of that sheet is known. It is still named as left out, and is not remembered as the guest's last row.

**Cost.** A row that would replace a note is left out whole, as before. So is a second copy of the same sheet, and an older stocktake, whose notes are as old as its count.

**Test.** `an_older_row_of_another_sheet_adds_its_notes_though_its_bed_is_left_out` in `crates/lab/tests/desk/sheets.rs`.
