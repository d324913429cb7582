# A revoked device's amounts were not flagged on a record with over 1,024 editors

Status: fixed

**How it showed.** The count included them, and the record was not marked as touched by a revoked device. It was found by a reading
of the fix for revoked amounts.

**Cause.** A record stops naming its editors beyond that number, so that it stays small, and the view took "names nobody" for "nobody".

**Fix.** The flag has always meant that a revoked device may have changed a count. A count that names no editors now has it whenever any device is revoked.

**Cost.** Such a count is flagged even if the revoked device never touched it, until its next stocktake. `revoke --undo-since` lists the exact counts from the log.

**Test.** `a_revoked_devices_amount_is_flagged_among_over_a_thousand_editors` in `crates/replica/src/client/view.rs`.
