# A drive leaves out the reports in the tray

Status: fixed

**How it showed.** An independent test in Chromium found this. A visitor's report was waiting in the tray when a drive was filled, and `fill` called the drive
complete. After a wipe and a `take`, the tray was empty, and the visitor's phone had dropped its copy.

**Cause.** Until staff accept it, a report is only on that laptop, and is in no backup.

**Fix.** The desk's backup has the tray, for the same laptop or its replacement. The phone keeps its copy until staff have dealt with it, and hands it in again if the tray has lost it. A draft that was accepted after the backup comes back too, so its card says so, and accepting it writes nothing if a record with its name says the same. See [the design and its cost](../visitors.md#one-identity-and-an-order-of-versions).

**Test.** `a_drive_restores_the_tray_to_its_own_laptop_and_to_no_other_camp` and `a_draft_that_was_accepted_after_the_backup_makes_no_second_record` in `crates/lab/tests/desk/backups.rs`, and `a_phone_hands_its_report_in_again_until_staff_have_dealt_with_it` in `crates/lab/tests/desk/visitors_drafts.rs`.
