# A draft that was sent to a second shelter made two people

Status: fixed

**How it showed.** An independent tester, a model, handed a report in at North, and pressed *Send it here instead* at South. Both accepted it, and the family had two missing people. Back at North, the phone said "Too late to delete".

**Cause.** The button copied the draft under a new key, and deleted the original. Records are linked by their draft's key.

**Fix.** The draft keeps its key and moves. It leaves a withdrawal for the first shelter, which the visitor is told about only if they delete the draft. The change is in the page's script, so shelters of release 0.3.0 link the two records too.

**Cost.** None.

**Test.** `a_report_that_two_shelters_accept_apart_is_one_missing_person_and_nobody_is_told_of_a_deletion` in `crates/lab/tests/desk/visitors_drafts.rs`.
