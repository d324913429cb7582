# After a repair that lost a write, a laptop's drives cannot be taken whole

Status: fixed

**How it showed.** In an independent test of the operator's tools, damage took the only copy of a write, and the operator had the later ones written again. Every take of that laptop's later drives exited 1, and closed the taker's kiosk.

**Cause.** The segments behind the gap stay on the laptop for good. Each drive had them, and no log could take them.

**Fix.** A drive leaves them out once all their writes have been placed again or written again (`crates/replica/src/repair/spent.rs`). A drive that was filled before then still has them, so use a fresh one.

**Cost.** While a device has such segments, a fill reads them again for each one. Speed was not measured.

**Test.** `a_repaired_shelters_drive_is_taken_whole_once_its_stranded_write_is_written_again` in `crates/replica/src/repair/wait/tests.rs`.
