# A stocktake with a date could still replace a later count

Status: fixed

**How it showed.** An independent test of the fixes to imports loaded a first sheet that was dated 17 days before the device's own count of 30. The count became the sheet's 500, with no remark. So it did when two sheets had the same date and no time, and the first was imported again. An edited export that was imported again after a later one put its old count beside the present one.

**Cause.** A row's date was compared only with the dates of imported sheets, and never with the time of the count. A supply remembered only its last sheet and its last export.

**Fix.** A row that is dated before a count that came from no sheet stands beside it as a dispute, with a remark. A supply now remembers [every row that has been imported](older-copy-undoes-a-later-one.md), so the older sheet of the day is left out by name, and the edited export is known again. Every count that a row replaces gets a remark.

**Cost.** A time with no offset is taken as UTC, so west of Greenwich a sheet that is a few hours later than the desk's count can make a needless dispute.

**Test.** `a_sheet_that_is_dated_before_the_desks_count_keeps_it`, `a_dispute_with_an_older_sheet_is_made_once_and_a_later_sheet_settles_it`, `an_older_sheet_of_the_same_day_leaves_a_later_one` and `an_edited_export_is_known_again_after_another`, in `crates/lab/tests/desk/sheets.rs`.
