# A repaired device's new write can be shown before its own lost write

Status: open, tried

**How it showed.** It is what [the fix for a repaired shelter's writes](repaired-shelters-write-forgets-its-past.md) left out. A laptop edits a record, and hands the edit to one other shelter. Damage then takes the edit from the laptop. A third shelter shows the laptop's next write beside the record without that edit.

**Cause.** `RepairWait::past_for_a_write` leaves out the device's own writes that had not settled. The device cannot tell whether such a write reached another disk. If none has it, a write that depended on it would be held back everywhere until somebody ran `floodline carry-on`.

**Effect.** Nothing more is lost, and the other camps show the edit once it reaches them.

**Attempts.** One of [two attempts](../attempts/order-after-heavy-damage.md) gives the right order, but its cost in held-back writes has not been measured.

**Test.** `known_bug_a_repaired_laptops_write_depends_on_its_own_lost_write_that_had_not_settled` in `crates/replica/src/repair/limit_tests.rs` is expected to fail. It first checks the same history with the edit intact.
