# A message that was sent before a link was never announced

Status: fixed

**How it showed.** The linked camp was told only of the link. It was found by an independent test of casework at the desk.

**Cause.** It was addressed once, when it was sent.

**Fix.** [Recipients are worked out on reading](message-read-elsewhere-is-never-shown.md).

**Test.** `a_message_reaches_a_camp_that_is_linked_later_and_is_then_read_whatever_that_camp_was_called` in `crates/lab/tests/desk/announcing.rs`.
