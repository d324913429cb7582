# A shelter on a full drive hung up its thin link

Status: fixed

**How it showed.** No sighting left, and no revocation arrived. It was found by an independent test of the links, on real processes.

**Cause.** Such a shelter could hand over only on a link that it had dialled for a beacon.

**Fix.** Either end makes a thin link a handover in its hello, and the link stays open afterwards.

**Cost.** Bodies that are not yet lasting cross too, within the link's budget.

**Test.** `a_shelter_on_a_full_drive_hands_on_its_writes_and_hears_of_revocations` in `crates/replica/src/thin/fault_tests.rs`.
