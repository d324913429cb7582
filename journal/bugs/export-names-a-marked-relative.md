# An export names a marked woman as her child's relative

Status: fixed

**How it showed.** An independent test of the desk and its imports found her name in the PFIF, beside the child's place.

**Cause.** Only the entries themselves were screened.

**Fix.** `Screen` also takes out each relative whose name is like a marked person's. Descriptions and notes in free text [have been screened since](a-marked-name-leaves-in-another-field.md).

**Test.** `an_export_does_not_name_a_marked_person_as_a_relative` in `crates/lab/tests/desk/answers.rs`.
