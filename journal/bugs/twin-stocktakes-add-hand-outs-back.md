# A stock that both twins count as 70 is listed as 90

Status: fixed

**How it showed.** An independent test of the desk and its imports had two shelters import the same two stocktakes, with hand-outs between them and news carried one way.

**Cause.** Twin supplies were merged by the rule for guests: one copy was kept, and the others counted only while untouched. A stocktake noted a twin's amounts since that twin's last count. When the twin was counted too, its amounts started from zero, and the noted ones were added back.

**Fix.** Twin supplies now act as one record (`twins/stock.rs`). A stocktake notes the sum of every amount that each twin has ever had, which no count resets, and which of the twins' counts it replaces. Equal counts with one date are one stocktake. The costs are the field `added` in the API's values and a second note with each count of a twin. A note that an earlier release wrote after its twin had been recounted is read as if it had not been, so such a stock should be counted again. Speed was not measured.

**Test.** `a_stocktake_on_both_twins_adds_no_hand_out_back` and `a_programs_count_that_may_include_a_twins_hand_outs_is_a_dispute` in `crates/lab/tests/desk/twin_stock.rs`.
