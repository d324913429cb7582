# A guest whose check-out was in dispute was exported as plainly there

Status: fixed

**How it showed.** An independent tester found it by reading the code. The kiosk said "Ask at the desk", and that of a fleet which imported the export gave the shelter.

**Cause.** The export went by the guest's status alone, which a concurrent removal does not change.

**Fix.** The note stays `believed_alive`, says in its text that accounts differ, and has both as its exact status.

**Test.** `an_export_has_a_sex_that_was_spelt_out_and_a_check_out_that_is_in_dispute` in `crates/lab/tests/desk/pfif.rs`.
