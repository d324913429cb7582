# A device on a full drive kept a revocation and forgot its annulment

Status: fixed

**How it showed.** In an independent test of [the fix that keeps revocations](full-drive-forgets-a-revocation.md), which caused it, a phone on a full drive heard that its laptop was revoked, and then that it was reinstated. After a restart it refused that laptop, until a third device told it again.

**Cause.** A notice was kept only if it fitted in one file's name. A ruling does, and an annulment does not.

**Fix.** A longer one is kept in the names of several empty files, with a fingerprint that shows whether all of them are there.

**Cost.** A folder can run out of room even for names. The device then logs that, and must hear the notice again after a restart.

**Test.** `an_annulment_that_is_heard_on_a_full_drive_outlives_a_restart` in `crates/cli/tests/cli/store.rs`.
