# Editing an export put an injured guest on the kiosk

Status: fixed

**How it showed.** An independent test of the clients added to the notes cell "status: injured", and imported the export.

**Cause.** An export has all notes in one cell, and its import cleared the field that the desk reads.

**Fix.** An import puts that note back in its own field, also in another fleet. It does not clear the field while the row's notes still mention the injury.

**Test.** `an_injury_outlasts_an_edited_export_and_reaches_another_fleet` in `crates/lab/tests/desk/doubtful_cells.rs`.
