# A revoked device's amounts are not flagged on a record with over 1,024 editors

Status: open, not tried

**How it showed.** The count includes them, and the record is not marked as touched by a revoked device. It was found by a reading
of the fix for revoked amounts.

**Cause.** A record stops naming its editors beyond that number, so that it stays small.

**Fix.** None yet. `revoke --undo-since` lists such counts from the log.

**Test.** `known_bug_a_count_can_always_tell_whether_a_device_added_to_it` in `crates/record/tests/records.rs`.
