# A check-out at the command line, or one that was kept in a dispute, lost who the guest was

Status: fixed

**How it showed.** In an independent test of the fixes to the desk, `roster check-out` put a child's linked sighting on the kiosk. A guest whose name was corrected while another desk checked her out was not found under it.

**Cause.** Only the desk's check-out button wrote `left-as`.

**Fix.** The command line writes it in the same update, and so does keeping a check-out in a dispute.

**Test.** `a_guest_who_has_left_is_still_a_child` in `crates/lab/tests/desk/protecting.rs`. `a_check_out_that_is_kept_in_a_dispute_keeps_the_corrected_name` in `crates/lab/tests/desk/telling.rs`.
