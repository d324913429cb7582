# An imported report stayed missing although she was on a roster

Status: fixed

**How it showed.** In an independent test of imports, another fleet's report was confirmed to be a guest's, and stayed on the list of the missing.

**Cause.** A report travels as a person and a note, and the note became a sighting, which a stay does not answer.

**Fix.** An export says which note stands for a report as it was filed, and the importer treats it as one. So it does another system's `information_sought`.

**Test.** `a_stay_answers_a_report_that_was_filed_in_another_system` in `crates/lab/tests/desk/pfif.rs`.
