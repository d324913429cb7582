# A restored shelter's own export doubles its records when another camp brings them back

Status: fixed

**How it showed.** In fixing [the same fault for other camps' records](own-export-doubles-other-camps.md). A laptop that goes back to a backup and imports its own export lists a guest twice, once another camp brings the original back.

**Cause.** The shelter cannot tell whether a record that it has lost is anywhere else, and an import makes a record with a new id.

**First attempt.** In part. A row of this fleet's export whose record is not here is left out, unless the shelter has never heard of another device, and had not when it exported. The message says to wait for a vehicle, or to take out the column `version` if the record is lost for good. A lone laptop [still loads its own export](own-sheet-cannot-restore-a-lost-shelter.md).

What remains is a fleet's first laptop that exports before it has met anybody, meets a device, and goes back to a backup from before that. Its disk and its file are then just those of a lone laptop.

**Cost.** Where an export is the only copy, in a fleet of several devices, somebody must take out that column before it loads.

**Fix.** [Imports no longer guess](../imports-that-do-not-guess.md). A device no longer guesses that a record is lost for good. A row of the fleet's own export whose record is not here is left out, unless a person gives `--replace`.

**Test.** `an_export_from_before_a_shelter_met_any_device_does_not_double_its_records`, in `crates/lab/tests/desk/sheets.rs`.
