# A phone that was declared lost does not say so

Status: fixed

**How it showed.** An independent test in Chromium found this. Such a phone turned up and wrote. Its status did not mention the ruling, and the desk showed it
as both "Lost" and "In range".

**Cause.** The phone had the ruling, but its status had no field for it.

**Fix.** The status has `declared_lost`, which the command and the device's page explain. The list of devices says that one which is in range can be reinstated.

**Test.** `a_phone_that_was_declared_lost_and_is_in_range_says_so_and_so_does_the_desk` in `crates/lab/tests/desk/roll_out.rs`.
