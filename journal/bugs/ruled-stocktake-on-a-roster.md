# A stocktake on a roster that was written again took amounts that cancelled for none

Status: fixed

**How it showed.** A roster's count is given -10 and +10, and is then set. A shelter that lacked one of the two wrote that stocktake again, and its count was then wrong by 10. It was found by a reading of the fixes to rulings, and reproduced in the simulator.

**Cause.** A field whose amounts came to zero looked like any other number that was set, such as an age. [The fix for supplies](ruled-stocktake-with-amounts-that-cancel.md) would have refused most rulings on other records.

**Fix.** A record keeps a hidden note for each field whose amounts come to zero. An edit that sets or unsets such a field names every editor of its writer's copy, and a ruling on it is checked as one on a supply's stocktake is.

**Cost.** A note takes the field's name and 10 bytes. Amounts that had cancelled before the upgrade [have no note](amounts-that-cancelled-before-the-upgrade.md).

**Test.** `a_ruling_refuses_a_count_in_any_record_if_it_absorbed_amounts_that_cancel_and_one_is_missing` in `crates/lab/tests/lab/carrying_on.rs`, and `a_stocktake_on_a_roster_is_not_written_again_without_amounts_that_cancelled` in `crates/record/src/again.rs`.
