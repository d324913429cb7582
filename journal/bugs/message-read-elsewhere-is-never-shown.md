# One camp's receipt silenced a message in another

Status: fixed

**How it showed.** A child's clinic was never told that she needed insulin. It was found by an independent test of casework at the desk.

**Cause.** A message was addressed once, to the camp of the entry that held it.

**Fix.** `Case::messages` works out the recipients on reading: every camp with an entry or a message in the case. Each has its own receipt. A shelter now reads the whole case for each new link, at a cost that was not measured.

**Test.** `one_camps_receipt_does_not_silence_a_message_in_another` in `crates/lab/tests/desk/announcing.rs`.
