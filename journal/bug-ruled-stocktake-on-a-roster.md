# A stocktake on a roster that is written again can take amounts that cancelled for none

Status: open, not tried

**How it showed.** A roster's count is given -10 and +10, and is then set. A shelter that lacks the +10, and has a later +10,
writes that stocktake again, and the later amount is lost in it. It was found by a reading of the fixes to rulings.

**Cause.** A stocktake that absorbed a sum of zero looks like any other number that was set, such as an age. [The fix for
supplies](bug-ruled-stocktake-with-amounts-that-cancel.md) would refuse most rulings on other records.

**Fix.** None yet. An edit would have to say whether its field had any amounts.

**Test.** `known_bug_a_stocktake_on_a_roster_is_not_written_again_without_amounts_that_cancelled` in `crates/record/src/again.rs`.
