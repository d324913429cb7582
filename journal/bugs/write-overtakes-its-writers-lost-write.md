# A repaired device's new write can be shown before its own lost write

Status: open, tried

**How it showed.** It is what [the fix for a repaired shelter's writes](repaired-shelters-write-forgets-its-past.md) left out. A laptop edits a record, and hands the edit to one other shelter. Damage then takes the edit from the laptop. A third shelter shows the laptop's next write beside the record without that edit.

**Cause.** `RepairWait::past_for_a_write` leaves out the device's own writes that had not settled. The device cannot tell whether such a write reached another disk. If none has it, a write that depended on it would be held back everywhere until somebody ran `floodline carry-on`.

**Effect.** Nothing more is lost, and the other camps show the edit once it reaches them.

**Attempts.** [Depending on those writes too](../attempts/order-after-heavy-damage.md) gives the right order. But a device cannot tell a lost write that its peer received from one that the peer never did, and in the second case one loss then hides all its later writes until a person acts. Hostile world 895 breaks four clauses that way, so the rule was not kept.

**Test.** `known_bug_a_repaired_laptops_write_depends_on_its_own_lost_write_that_had_not_settled` in `crates/replica/src/repair/limit_tests.rs` is expected to fail. It first checks the same history with the edit intact.
