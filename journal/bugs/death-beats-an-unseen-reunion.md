# A death that was logged without knowing of a reunion was shown as a death

Status: fixed

**How it showed.** In an independent test of the desk, one shelter marked a report as reunited, and another logged a death from her page two seconds later, out of range. Dead was her only latest news, and was exported.

**Cause.** An answer was believed to be later than any status of its subject that had an earlier time. That rule is for API clients, which do not say what they saw.

**Fix.** It no longer applies to a sighting that lists what it `follows`. An entry with concurrent statuses is answered only by one that lists them all.

**Test.** `a_death_that_was_logged_without_knowing_of_a_reunion_is_a_dispute` in `crates/lab/tests/desk/telling.rs`.
