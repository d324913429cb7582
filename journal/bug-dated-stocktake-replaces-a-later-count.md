# A stocktake with a date can still replace a later count

Status: open, tried

**How it showed.** An independent test of the fixes to imports loaded a first sheet that was dated 17 days before the device's own count of 30. The count became the sheet's 500, with no remark. So it did when two sheets had the same date and no time, and the first was imported again. An edited export that was imported again after a later one put its old count beside the present one, with a remark.

**Cause.** A row's date is compared only with the dates of imported sheets, and never with the time of the count. The remark about a replaced count needs an earlier import. A supply remembers only its last sheet and its last export, as in [the other cases of older copies](bug-older-copy-undoes-a-later-one.md).

**Fix.** The first case is fixed: a row that is dated before a count that came from no sheet stands beside it as a dispute, with a remark. The other two are open, and have not been tried. They need a supply to remember more than its last sheet and its last export.

**Cost.** A time with no offset is taken as UTC, so west of Greenwich a sheet that is a few hours later than the desk's count can make a needless dispute.

**Test.** `a_sheet_that_is_dated_before_the_desks_count_keeps_it` and `a_dispute_with_an_older_sheet_is_made_once_and_a_later_sheet_settles_it` show the fix. `known_bug_an_older_sheet_of_the_same_day_undoes_a_later_one` and `known_bug_an_edited_export_is_not_known_again_after_another` are expected to fail. All are in `crates/lab/tests/desk/sheets.rs`.
