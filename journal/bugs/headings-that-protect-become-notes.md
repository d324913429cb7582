# Columns such as "Consentimiento" and "Deceased" become notes unasked

Status: fixed

**How it showed.** An independent test of the desk and its imports imported 13 such headings. The kiosk said "Alive", with the place.

**Cause.** Only whole English headings were known for consent, and a death was looked for only under a heading like "status".

**Fix.** Every unused column is asked about if a cell tells of a death, an injury or a departure, or its heading has a stem for consent, secrecy or death. The new column `died` takes the answer. The stems are model-made, and a heading in a language that they lack is still a note. Asking about every column of yes and no would close that gap, but ordinary forms have dozens.

**Test.** `a_column_that_may_refuse_disclosure_or_tell_of_a_death_is_used_or_asked_about` in `crates/lab/tests/desk/answers.rs`.
