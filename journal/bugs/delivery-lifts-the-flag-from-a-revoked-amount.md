# A delivery lifts the flag from a revoked phone's amount

Status: open

**How it showed.** An independent test of counts on real processes revoked a phone that had taken 50 off a count, and added 50. The record was no longer flagged.

**Cause.** Amounts that came to nothing were taken for none.

**Fix.** Fixed for a count that has had no stocktake: the create comes before every amount, and the record notes amounts that cancel. Such a count now has `counted` too. After a stocktake the bug remains, since a stocktake carries only the sum that it absorbs. Two rules were rejected unbuilt. A note made when an amount restores that sum depends on the order of merging, so replicas would differ. Flagging every count that has had amounts would leave staff no way to lift a flag. An exact rule needs each stocktake to carry the number of amounts that it absorbs, which changes the signed form of an update.

**Test.** `a_revoked_devices_amount_is_flagged_though_another_cancels_it`, and the expected failure `known_bug_a_revoked_devices_amount_is_flagged_though_another_cancels_it_after_a_stocktake`, in `crates/replica/src/client/stocktake_tests.rs`.
