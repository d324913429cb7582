# A restored shelter's own export doubles its records when another camp brings them back

Status: open, tried

**How it showed.** In fixing [the same fault for other camps' records](own-export-doubles-other-camps.md). A laptop that goes back to a backup and imports its own export lists a guest twice, once another camp brings the original back.

**Cause.** The shelter cannot tell whether a record that it has lost is anywhere else, and an import makes a record with a new id.

**Fix.** In part. A row of this fleet's export whose record is not here is left out, unless the shelter has never heard of another device, and had not when it exported. The message says to wait for a vehicle, or to take out the column `version` if the record is lost for good. A lone laptop [still loads its own export](own-sheet-cannot-restore-a-lost-shelter.md).

What remains is a fleet's first laptop that exports before it has met anybody, meets a device, and goes back to a backup from before that. Its disk and its file are then just those of a lone laptop.

**Cost.** Where an export is the only copy, in a fleet of several devices, somebody must take out that column before it loads.

**Test.** `known_bug_an_export_from_before_a_shelter_met_any_device_does_not_double_its_records` is expected to fail. The fix is shown by `a_restored_shelters_own_export_does_not_double_its_records_that_a_phone_has`, `a_restored_shelters_own_export_does_not_double_its_records_that_another_camp_has` and `a_shelter_whose_records_are_lost_for_good_loads_its_own_export_with_no_versions` in `crates/lab/tests/desk/sheets.rs`.
