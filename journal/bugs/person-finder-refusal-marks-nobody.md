# A Person Finder row that asks for "do not disclose" marks nobody

Status: fixed

**How it showed.** An independent test of the desk and its imports imported one. The row was left out, and the kiosk still gave the place.

**Cause.** That format returned before the step that honours the refusals of rows that are left out.

**Fix.** It takes that step too.

**Test.** `a_refusal_in_person_finders_csv_marks_its_person` in `crates/lab/tests/desk/answers.rs`.
