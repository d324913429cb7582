# A restored shelter's own export doubled other camps' stock and guests

Status: fixed

**How it showed.** In an independent test of the last fixes to imports, a laptop went back to a backup and imported its own export. When it met another camp, that camp's insulin and guest were listed twice.

**Cause.** [A shelter may load its own export](own-sheet-cannot-restore-a-lost-shelter.md) without the records. That went by the camp that exported a row, and not by the camp whose record it is.

**Fix.** A row's `version` names the exporting camp only if the record is that camp's. Any other row is left out by name until its record arrives. [The camp's own records](own-export-doubles-records-that-return.md) can still be doubled.

**Test.** `a_restored_shelter_does_not_make_another_camps_records_again_from_its_own_export` in `crates/lab/tests/desk/sheets.rs`.
