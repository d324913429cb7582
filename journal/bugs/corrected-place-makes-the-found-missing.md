# Respelling a place made a found person missing again at the importer

Status: fixed

**How it showed.** In an independent test of the fixes to the desk, one fleet respelt the place in a report, and the fleet that had found her imported it.

**Cause.** [The fix](pfif-newer-note-stays-behind-an-old-sighting.md) for later versions of a note took any new place for news, and the export dated the note by the correction.

**Fix.** A desk's new place is a correction, as it is at that desk, and so is any new place of somebody missing. A report as it was filed keeps its date.

**Test.** `a_respelt_place_at_the_source_does_not_undo_the_importers_news` in `crates/lab/tests/desk/pfif.rs`.
