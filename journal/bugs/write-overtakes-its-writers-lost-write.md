# A repaired device's new write can be shown before its own lost write

Status: open, partly fixed

**How it showed.** It is what [the fix for a repaired shelter's writes](repaired-shelters-write-forgets-its-past.md) left out. A laptop edits a record, and hands the edit to one other shelter. Damage then takes the edit from the laptop. A third shelter shows the laptop's next write beside the record without that edit.

**Cause.** `RepairWait::past_for_a_write` left out all of the device's own writes that had not settled, since such a write may have reached no other disk. If none has it, a write that depended on it would be held back everywhere until somebody ran `floodline carry-on`.

**Fix.** A repair now reads the position of each lost write from the outbox's note of it. If another device gave that position, or has given a receipt for it, the device's later writes depend on that write (`repair/held_elsewhere.rs`).
An earlier attempt to use receipts had failed because the repair drops them before the first write is made. They are now read before that.

**Still open.** The write is left out if no position and no receipt had come back, or if the damage took that note too. The device then has the same disk as one whose write never left it. Of a run of lost writes, only the last is looked up.

**Effect.** Nothing more is lost, and the other camps show the edit once it reaches them.

**Attempts.** [Depending on those writes too](../attempts/order-after-heavy-damage.md) gives the right order. But a device cannot tell a lost write that its peer received from one that the peer never did, and in the second case one loss then hides all its later writes until a person acts. Hostile world 895 breaks four clauses that way, so the rule was not kept.

**Test.** In `crates/replica/src/repair/limit_tests.rs`, `a_repaired_laptops_write_depends_on_its_own_lost_write_that_had_not_settled` and `a_repaired_phones_write_depends_on_its_own_lost_write_that_its_hub_had_placed` pass, as does the story `truncated-phone-writes-without-its-past`. `known_bug_a_repaired_laptops_write_depends_on_its_own_lost_write_whose_receipt_never_came` is expected to fail.
