# A restored shelter's own export doubles its records when another camp brings them back

Status: open, tried

**How it showed.** In fixing [the same fault for other camps' records](bug-own-export-doubles-other-camps.md). A laptop that goes back to a backup and imports its own export lists a guest twice, once another camp brings the original back.

**Cause.** The shelter cannot tell whether a record that it has lost is anywhere else, and an import makes a record with a new id.

**Fix.** None yet. Leaving such rows out was tried, and [refused a file that was the only copy](bug-own-sheet-cannot-restore-a-lost-shelter.md). The new record would have to give way to the original when that arrives.

**Test.** `known_bug_a_restored_shelters_own_export_doubles_its_records_that_another_camp_has` in `crates/lab/tests/desk/sheets.rs`.
