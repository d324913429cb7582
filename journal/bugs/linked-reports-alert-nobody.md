# Linking two parents' reports did not tell the other camp

Status: fixed

**How it showed.** Its card and its messages stayed as they were. It was found by an independent test of casework at the desk.

**Cause.** Verdicts on reports were left to the family's card, which ignores other reports.

**Fix.** A verdict between two reports is a notice. So is a "Not them" that undoes a link.

**Test.** `a_camp_is_told_that_another_family_has_reported_its_person_and_that_this_was_a_mistake` in `crates/lab/tests/desk/announcing.rs`.
