# A laptop in another camp was never told of custody

Status: fixed

**How it showed.** An independent test of replication, on real processes, found it. Its write was on two laptops and two
phones, and stayed `saved`.

**Cause.** A handheld's receipts went only to its own hub, and a visiting laptop is a hub itself.

**Fix.** A hub or vehicle with unmarked writes asks the hubs that it is linked to for their camps' receipts for those
streams (`hub/far_receipts.rs`). The writer still checks every signature.

**Cost.** Two more messages in the protocol. A vehicle with no unmarked writes sends neither.

**Test.** `visiting-laptop-is-told-of-custody.story`, in `crates/lab/tests/stories/mended`. It fails without the fix.
