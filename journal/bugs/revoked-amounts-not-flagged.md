# A revoked phone's hand-outs and removals were not flagged

Status: fixed

**How it showed.** A count that it had emptied read as an honest shelter's value, and a contact that it had removed left no sign. An independent tester who followed the guide found it.

**Cause.** Only values were flagged, and neither an amount nor a lone removal is shown as a value.

**Fix.** A record has its own `revoked` flag. It is set for a revoked device's value or removal, and for a count with amounts if any editor that the record names is revoked. A record stops naming its editors after 1,024, and its amounts are then not flagged. `revoke --undo-since` lists those too, from the log.

**Test.** `a_revoked_devices_amounts_and_removals_are_flagged` in `crates/cli/tests/cli/rulings.rs`.
