# Damage took a write, and nothing said so

Status: fixed

**How it showed.** An independent test of disk faults destroyed the only copy of a sighting. `status` showed a healthy device.

**Cause.** A repair did not compare what it had kept with what had been written.

**Fix.** Each write names the one before it, and the device's pen names the last, so the repair notes those that are missing. `status`, the metrics and the desk's page for the device report them until another device brings them back. If the newest commits or the pen are gone too, they say that writes may be lost.

**Test.** `a_lost_write_is_reported_and_its_retry_is_not_told_that_it_exists` and `a_repair_that_loses_no_write_reports_none` in `crates/replica/src/salvage/tests.rs`.
