# Revoking a shelter brought back the people whose withdrawal it had imported

Status: fixed

**How it showed.** An independent test of the operator's tools revoked a laptop. A woman whom her source had withdrawn was then listed and exported again.

**Cause.** `has_expired` ignored an expiry that a revoked device wrote in an edit, so that a thief could not hide reports. A record does not say whether the edit came before the theft.

**Fix.** A shelter's expiry on a record that was created from a PFIF file outlasts its revocation, as its other edits do. `--undo-since` supplies the time of the theft, and undoes later ones. No edit can make a report that was entered in the fleet pass for an imported one, so a plain revocation still brings those back.

**Cost and limits.** Imported people whom a thief has hidden stay hidden until the undo, which `revoke` says. An honest expiry that an edit put on any other record [hides it only from the public](revoking-a-shelter-drops-its-positions.md) after a revocation. So does one that an earlier release imported, since its imports wrote the `pfif/id` field again, which is the evidence. Values gain `by_revoked_shelter` in the API.

**Test.** `a_withdrawal_outlasts_the_revocation_of_the_shelter_that_imported_it` in `crates/lab/tests/desk/pfif.rs`.
