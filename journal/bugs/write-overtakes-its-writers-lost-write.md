# A repaired device's new write can be shown before its own lost write

Status: fixed

**How it showed.** It is what [the fix for a repaired shelter's writes](repaired-shelters-write-forgets-its-past.md) left out. A laptop edits a record, and hands the edit to one other shelter. Damage then takes the edit from the laptop. A third shelter shows the laptop's next write beside the record without that edit.

**Cause.** `RepairWait::past_for_a_write` left out the device's own writes that had not settled. The device cannot tell whether such a write reached another disk. If none has it, a write that depended on it would be held back everywhere until somebody ran `floodline carry-on`.

**Fix.** A write now depends on the device's own lost writes too. It leaves out only those that `AloneSince` shows never to have left the disk. This was one of [two attempts](../attempts/order-after-heavy-damage.md).

**Cost.** If a write that was made with a peer in range is lost before any peer has it, the device's later writes are held back until `floodline carry-on`, which writes them again. `status` says that the device is catching up after a repair. The device cannot tell that history from the one above.

**Test.** In `crates/replica/src/repair/limit_tests.rs`, `a_repaired_laptops_write_depends_on_its_own_lost_write_that_had_not_settled` was an expected failure, and `a_write_after_a_lost_one_that_reached_no_other_disk_waits_for_a_person_unless_that_one_was_made_alone` plays the cost. A story cannot aim its damage at one row, so neither is a story. The story `truncated-phone-writes-without-its-past` now passes.
