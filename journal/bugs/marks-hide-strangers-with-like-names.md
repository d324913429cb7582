# Marks hide strangers with like names

Status: not a bug, but [a limit of the model](../../docs/threat-model.md#limits-of-the-model)

**How it showed.** Unmarked people are kept off the kiosk and exports. It was found by the project's own tests.

**Cause.** In one run an unlinked sighting is of the marked person, with her name spelt as a responder heard it. In another it is of a stranger who has that name. The records are the same, so the kiosk must treat them alike. In one trial, 1,000 marks kept 57 of 3,000 unmarked adults out of an export.

**Fix.** None, because protection comes first. Staff see a warning on each, and *Not them* frees them.

**Test.** `limit_a_mark_hides_no_stranger_with_a_like_name` in `crates/lab/tests/desk/protecting.rs`.
