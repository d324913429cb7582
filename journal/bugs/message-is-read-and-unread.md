# A message was read in "South", and unread in "South camp"

Status: fixed

**How it showed.** The sender saw both lines. It was found by an independent test of casework at the desk.

**Cause.** Any typed text was taken for a camp.

**Fix.** An unknown name is not awaited once a camp with a like name has the message. Dropping every unknown name failed, since a device may not know a camp that was enrolled later.

**Test.** `a_message_reaches_a_camp_that_is_linked_later_and_is_then_read_whatever_that_camp_was_called` in `crates/lab/tests/desk/announcing.rs`.
