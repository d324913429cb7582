# A delivery lifts the flag from a revoked phone's amount

Status: fixed

**How it showed.** An independent test of counts on real processes revoked a phone that had taken 50 off a count, and added 50. The record was no longer flagged.

**Cause.** Amounts that came to nothing were taken for none.

**Fix.** Fixed for a count that has had no stocktake: the create comes before every amount, and the record notes amounts that cancel. Such a count now has `counted` too. A stocktake carries only the sum that it absorbs, so its device now adds a note that names each other writer's last edit. A count that has had amounts stays flagged unless its stocktake names the revoked device's last edit. Two rules were rejected unbuilt. A note made when an amount restores that sum depends on the order of merging, so replicas would differ. Flagging every count that has had amounts would leave staff no way to lift a flag. The note is an ordinary hidden field, so the signed form of an update is unchanged.

**Cost and limits.** A stocktake grows by one field, with a number for each other writer. With more than 16 of them it names none, and only the sums decide. A stocktake with no note, such as an earlier release's or one that was written again, leaves the flag on a count that a revoked device once edited. Another recount lifts it.

**Test.** `a_revoked_devices_amount_is_flagged_though_another_cancels_it`, the same with `_after_a_stocktake`, and `a_stocktake_clears_only_those_of_a_revoked_devices_amounts_that_it_had`, in `crates/replica/src/client/stocktake_tests.rs`.
