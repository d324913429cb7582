# A message that its recipient wrote again was never announced

Status: fixed

**How it showed.** It had been held back. It was found by an independent test of the operator's tools.

**Cause.** It was taken to be from the camp that wrote it again.

**Fix.** A notice goes by its first writer. The page still names the device that wrote it again.

**Test.** `a_message_that_its_recipient_wrote_again_is_still_unread_there` in `crates/desk/src/cases/notices.rs`.
