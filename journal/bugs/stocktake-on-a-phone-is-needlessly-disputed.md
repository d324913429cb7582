# A stocktake that is imported on a phone can be disputed by an earlier hand-out

Status: open, tried

**How it showed.** It is what remains of [the same fault at a shelter](stocktake-is-disputed-by-an-earlier-hand-out.md), and was found in fixing that.

**Cause.** A record does not date its amounts, and a phone has no whole log in which to look them up.

**Fix.** None. Reading the log mends it only where the log is whole. Dating amounts in the record would change every device's merging, and devices that were upgraded at different times would disagree on the dates. Both counts stand, with a remark, and nothing is lost.

**Test.** `known_bug_a_stocktake_that_is_imported_on_a_phone_is_not_disputed_by_an_earlier_hand_out` in `crates/lab/tests/desk/sheets.rs` is expected to fail.
