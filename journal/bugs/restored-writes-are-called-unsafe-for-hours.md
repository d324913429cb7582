# A restored laptop called custodied writes uncustodied for hours

Status: fixed

**How it showed.** An independent test of recent fixes restored a fleet's one laptop from its drive. Beside the two phones that held its 10 writes, it still counted them as uncustodied after 3 hours.

**Cause.** Status judged restored writes only by gossiped receipts, and not by those that members give their hub.

**Fix.** Status uses `holders_at`, by which the hub judges every other write.

**Cost and limits.** Speed was not measured.

**Test.** `a_restored_write_is_custodied_by_the_receipts_of_its_camps_phones` in `crates/replica/src/repair/kept_tests.rs`.
