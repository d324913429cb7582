# Two namesakes were paired with each other's copies

Status: open

**How it showed.** An independent tester, a model, had two shelters that were apart import a list with two guests of one name and age, in beds 3 and 7. One list was sorted the other way. Erasing the guest in bed 3 also destroyed the other shelter's entry for bed 7, and a death in bed 7 showed on the report that was linked to bed 3.

**Cause.** Namesakes get their fields in the order of their rows. The key that stands for equal rows of two files includes the field, so the two rosters shared no row, and the guests were paired by their fields. The unit test of that rule had made-up keys, which real files do not give.

**Fix so far.** A third key stands for a row's person and bed, without its field, date or notes. A guest whose row has another field on a roster is paired with nobody on that roster, so no namesake is erased. This costs one more hash for each imported row of a guest whose keys are made, which was not timed.

**What is left.** Such a guest is not paired with their true copy either, so an erasure leaves that copy, as in release 0.3.0. Pairing by the new key was weighed on paper. Lists still choose the twin that they show by its field, so a death on one copy would have left the namesake with no listed entry. Both rules must change together.
Namesakes whose rows change both their order and their beds are still paired by their fields.

**Test.** `an_erasure_names_no_namesake_whose_row_changed_places` in `crates/lab/tests/desk/erasing_one.rs`. The `known_bug_` test after it is expected to fail.
