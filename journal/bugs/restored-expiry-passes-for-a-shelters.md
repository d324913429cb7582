# A handheld's expiry that had been put back could pass for a shelter's

Status: fixed

**How it showed.** An independent tester found it by reading. Once an undo had put a handheld's `expires` back, any handheld could unset its `restored/expires` stamp. The expiry then counted as the shelter's, and hid another device's report.

**Cause.** Only some fields lost a shelter's authority when their stamp was tampered with, and `expires` was not among them.

**Fix.** It now is.

**Test.** `an_expiry_that_was_put_back_is_not_a_shelters_without_its_stamp` in `crates/replica/src/undoing/mod.rs`.
