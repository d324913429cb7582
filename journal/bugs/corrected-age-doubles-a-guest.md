# An age that was filled in or corrected in a sheet doubled its guest

Status: fixed

**How it showed.** In a sheet with no ids, an age went from 41 to 14. The guest was listed twice, and the kiosk went on giving the place of an adult. It was found by an independent test of the clients.

**Cause.** A row with no id was a guest's only if it had the same age.

**Fix.** Once every other row has found its guest, a row is also that of a remaining guest with the same name and bed. It replaces an age only if other rows show that the file is a new version of a list. Otherwise it is a new guest, with a remark.

**Cost.** If a list drops a guest and gives their bed to a namesake in one step, the two are taken for one, with a remark that gives the earlier age. A row with neither an id nor a bed still needs the same age.

**Test.** `an_age_that_is_filled_in_or_corrected_does_not_double_a_guest_who_has_a_bed` in `crates/lab/tests/desk/sheets.rs`.
