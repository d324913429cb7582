# A repair forgot certificates and revocations

Status: fixed

**How it showed.** Independent tests of disk faults and of the operator's tasks lost one unrelated block. The shelter then let a stolen phone in, or forgot a volunteer, so that trucks dropped its links for good.

**Cause.** The list of tables that a repair keeps left out the notices.

**Fix.** `Table::outlives_a_repair` is a match with no default, so each new table must say which kind it is. Notices are kept, and the replica drops only those that are not about who is in the fleet.

**Test.** `a_repair_keeps_certificates_and_revocations` in `crates/replica/src/salvage/tests.rs`.
