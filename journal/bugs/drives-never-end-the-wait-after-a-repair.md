# Drives never ended the wait after a repair

Status: fixed

**How it showed.** A harsh world broke `Running`, and an independent tester, a model, traced it and repeated it on real processes. A repaired laptop that only drives reached got every update back, and still answered "catching up".

**Cause.** Only a link counted as the neighbour that a repaired device waits for.

**Fix.** A whole drive that another device has filled now goes through `settle_past`, as the end of a contact does. The device's own backup does not, since it may be older than what the device has shown.

**Cost.** An old drive can end the wait early, just as a neighbour that is behind can.

**Test.** The story `drives-never-end-the-wait-after-a-repair`, and `another_devices_whole_drive_ends_the_wait_and_the_doubt_after_a_repair_and_an_own_backup_does_not` in `crates/replica/src/doubts/tests.rs`.
