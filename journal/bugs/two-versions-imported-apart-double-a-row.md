# Two versions of a file that are imported apart double a row

Status: fixed

**How it showed.** Two shelters imported two versions of one file while apart, and a row that differed was listed twice. It was among the known issues of 0.2.0.

**Cause.** Only equal rows were twins.

**Fix.** Rows that differ in a count, a date, notes, or the bed of a guest of known age are twins. The entry that is kept shows the values and the notes of both, as disputes where they conflict.

**Cost.** A note that only the other copy has can be replaced, but not deleted.

**Attempt.** The first fix made one guest of namesakes with no age, which an independent test found. Their notes tell them apart again (`namesakes_with_no_age_whose_notes_differ_are_two_guests`).

**Test.** `two_versions_of_a_file_that_are_imported_apart_give_one_stock` in `crates/lab/tests/desk/twin_stock.rs`, and `two_versions_of_a_roster_whose_notes_differ_give_one_guest` and `the_guest_who_is_listed_has_the_notes_of_both_versions_until_staff_choose` in `crates/lab/tests/desk/twins.rs`.
