# An import leaves out the namesake of a guest who has left

Status: open, not tried

**How it showed.** An independent test of the imports checked out a man with no age, and imported a sheet that had been saved before then. Its row for a woman of the same name, in another bed, was left out by name as his.

**Cause.** A row is now compared with what a departed guest was last known as, so that nobody is checked in again. That comparison ignores the sex.

**Fix.** None yet. We kept that comparison, since a row that is left out is named, and a false check-in was silent.

**Cost.** None.

**Test.** `known_bug_a_namesake_of_another_sex_is_not_taken_for_a_guest_who_has_left` in `crates/lab/tests/desk/sheets.rs` is expected to fail.
