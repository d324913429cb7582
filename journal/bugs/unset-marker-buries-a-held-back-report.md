# An edit that unset `again/ID` buried a held-back report

Status: fixed

**How it showed.** In an independent test of the API, a client at a shelter unset `again/REPORT` in an unrelated record. The shelter stopped saying that the report was held back, and `held-back --write-again` said that it had been done before.

**Cause.** Any change to a marker's field counts as a marker, but the API checked only the fields that an edit set or kept.

**Fix.** The check covers the fields that an edit unsets or adds to, and those of a new record.

**Test.** `an_edit_with_a_marker_is_refused_unless_it_is_a_true_copy_of_a_held_back_edit` and the test after it in `crates/lab/tests/lab/carrying_on.rs`.
