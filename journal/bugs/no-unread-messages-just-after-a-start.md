# Just after a start, the desk says that it has no unread messages

Status: open

**How it showed.** A shelter with 22,006 entries and two unread messages was killed and started. Its page of messages said "There are no unread messages". They came 2.4 seconds later, and 0.6 seconds later at the next start, on an overloaded machine. A shelter with four people did the same.

**Cause.** `Inbox` in `crates/desk/src/cases/inbox.rs` starts empty, and is filled in the background. The page cannot tell an empty inbox from one that has not been read yet. The page is live, so nobody needs to reload it.

**Fix.** None has been tried. The page could wait for the first look, or say that it is still looking, as the totals do.

**Test.** The outside case `erasure-at-a-large-desk`, in [this patch](../attempts/outside-cases-erasure.patch), prints the first page and the delay, and does not fail on them. No Rust test covers it.
