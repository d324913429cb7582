# After an interrupted restore, an export of supplies passed for whole

Status: fixed

**How it showed.** A `drive take` was killed part way. The export had about 1,870 of 30,000 supplies, no notice, and an exit code
of 0. It was found by an independent test of the clients.

**Cause.** That a store is partial was noted only as a doubt about marks, which an export of supplies had no reason to ask for.

**Fix.** It asks, and after a repair or an unfinished restore it says that it may be incomplete, and exits with 1. So it does while the device is catching up, which an independent test of the fix
found to be missing.

**Test.** `an_export_of_supplies_says_when_its_device_may_lack_records` in `crates/lab/tests/desk/sheets.rs`. No test pauses a refill from a phone part way.
