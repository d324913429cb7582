# A guessed age uncovered her other name

Status: fixed

**How it showed.** A sighting gave a marked woman of 34 her married name and an age of 50. The kiosk then showed a guest of 34 with that name. It was found by an independent test of the desk.

**Cause.** Ages were compared only with the entry that had the name.

**Fix.** Any of the person's entries can supply the age and sex. That hides more namesakes; how many was not measured.

**Test.** `a_bad_guess_at_her_age_does_not_uncover_her_other_name` in `crates/lab/tests/desk/protecting.rs`.
