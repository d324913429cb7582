# A sheet's row for a father replaced his child of the same name and bed

Status: fixed

**How it showed.** A child of 9 was checked in at the desk, and a running list gained a row for a man of 40 with the same name and bed. The child's age became 40, so the two were one guest. With both on the roster, a row with no age gave its note to whichever came first. It was found by an independent test of the clients.

**Cause.** [The rule for a corrected age](corrected-age-doubles-a-guest.md) asked whether the file was a known list, and not whether that list had ever had this guest. It also took the first of several matches.

**Fix.** A name and a bed replace an age only if a sheet with the same columns has listed the guest, and never a child's age with an adult's. They match only if they fit exactly one remaining guest. Otherwise the row is a new guest.

**Cost.** In a sheet with no ids, a child's age that is corrected to an adult's lists the guest twice, with a remark. A row with no age that fits two guests adds a third.

**Test.** `a_row_does_not_replace_a_child_or_a_guest_of_the_desk_who_has_its_name_and_bed` and `a_row_with_no_age_gives_its_note_to_neither_of_two_guests_who_have_its_name_and_bed` in `crates/lab/tests/desk/sheets.rs`.
