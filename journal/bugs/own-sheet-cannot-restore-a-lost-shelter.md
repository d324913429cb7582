# A shelter that had lost its disk could not load its own export

Status: fixed

**How it showed.** In an independent test of the fixes to the desk, every row was left out to wait for a vehicle, though the file was the only copy.

**Cause.** [The fix](own-sheet-ahead-of-the-truck.md) for exports that come ahead of their records applied to the exporting camp too.

**Fix.** It does not apply to a laptop that has never heard of another device. [Elsewhere the record may come back](own-export-doubles-records-that-return.md), so the message says how to load a row whose record is lost for good.

**Test.** `a_shelter_that_has_lost_its_records_loads_its_own_exports` in `crates/lab/tests/desk/sheets.rs`.
