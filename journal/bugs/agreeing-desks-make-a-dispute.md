# A correction that two desks had both made turned the next into a dispute

Status: fixed

**How it showed.** Two desks gave a guest the same bed before they met. The next move stood beside the old bed, and the kiosk stopped giving her place. It was found by an independent test of the clients.

**Cause.** A form and an import replaced only the first of the guest's values.

**Fix.** They replace every value that equals the one which they were built on.

**Test.** `a_correction_that_two_desks_have_both_made_is_replaced_by_the_next` in `crates/lab/tests/desk/sheets.rs`.
