# A lost device still counted towards the disks that a write's past is on

Status: fixed

**How it showed.** By reading, and then in unit tests. No run has shown it. In a fleet with few shelters and full phones, a write could be called custodied after a device was declared lost, though its past was then on only two disks.

**Cause.** `past_outlives` took the marks in a lost device's anchor as proof, and a writer kept its own note of which writes were on three disks through a ruling.

**Fix.** A lost device's marks are ignored, and a ruling has the writer count again.

**Cost.** Such a write stays *saved* until its past is on a third disk again.

**Test.** `a_lost_devices_anchor_does_not_vouch_for_a_past` and `a_writer_counts_its_own_writes_again_once_a_device_is_declared_lost` in `crates/replica/src/anchor.rs`. Both fail without the fix.
