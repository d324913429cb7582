# Marks hide strangers with like names

Status: open

**How it showed.** Unmarked people are kept off the kiosk and exports. It was found by the project's own tests.

**Cause.** A stranger cannot be told from a marked person's unlinked sighting.

**Fix.** None, because protection comes first. Staff see a warning on each, and *Not them* frees them.

**Test.** `known_bug_a_mark_hides_no_stranger_with_a_like_name` in `crates/lab/tests/desk/protecting.rs`.
