# A dated stocktake erased the hand-outs made since its date

Status: fixed

**How it showed.** In an independent test of imports, a sheet of two days before replaced a count from which 60 had been handed out that day, with no remark.

**Cause.** A count that had come from a sheet was never taken to be later than a row, although amounts had been added to it since.

**Fix.** A count that amounts have changed is as late as its record's latest update. A row that is dated before that stands beside it as a dispute.

**Cost.** A record does not say when each amount was added, so a later edit to a supply's other fields can make a needless dispute [on a phone](stocktake-on-a-phone-is-needlessly-disputed.md).

**Test.** `a_sheet_that_is_dated_before_a_hand_out_keeps_it` in `crates/lab/tests/desk/sheets.rs`.
