**Cause.** Exports were ordered by when they were made, and by the time of the person's last change, which was capped at the exporter's present time. Both fell when the clock was put right. We first concluded that no fix could tell this from a shelter that had gone back to a backup. That overlooked the records, which still have the wrong time.

Status: fixed

**Fix.** An export's version is the latest timestamp among all the updates to the person's records, uncapped, and then the number of those updates. Neither can fall while updates are only added, whatever the clocks do. After a restore the number falls, but the first new write has a later time. The stored time of the last export is deleted.

**Cost.** A write that is dated in the future holds that person's version there, so only the number orders their exports until that time has passed. A shelter that also goes back to a backup meanwhile is then taken for older, until it has made up the number.

**Test.** `an_export_after_the_upgrade_follows_one_that_a_fast_clock_dated_before_it` in `crates/lab/tests/desk/sheets.rs`, and `a_later_export_counts_after_a_fast_clock_is_put_right_though_the_store_remembers_no_export` in `crates/lab/tests/desk/pfif.rs`.
