# Ordinary stocktakes were refused, or made a dispute

Status: fixed

**How it showed.** In an independent test of the fixes to the desk, a daily sheet was left out when an item ran out for the second time, and so was a first sheet after a refill. A sheet that was later than every hand-out made a dispute.

**Cause.** Three fixes took a row for an old one on too little evidence.

**Fix.** A sheet that has any count which no sheet has had is a new stocktake, and all of its rows load. The refusal of a first sheet is [undone](sheet-from-before-the-upgrade.md). A count that the last sheet agreed with is not taken to have changed since.

**Cost.** A second person's copy of an undated stocktake looks like the next one, and replaces the first person's counts, with a remark for each. Copies of an export do not.

**Test.** `ordinary_stocktakes_load_though_a_count_comes_round_again` in `crates/lab/tests/desk/sheets.rs`.
