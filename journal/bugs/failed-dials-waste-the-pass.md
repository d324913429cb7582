# A vehicle that heard a camp before it could reach it wasted the pass

Status: fixed

**How it showed.** An independent test of links, on real processes, found it in two ways. A truck heard a hub 2 seconds
before it had an address, or before it was in range both ways, and delivered nothing in the whole pass.

**Cause.** After four failed dials an address was left alone for 60 seconds.

**Fix.** An address that does not answer is only doubted: no election waits for it, and it is still dialled, every
second if either end is a vehicle (`hearing.rs`).

**Test.** `truck-is-heard-late.story`, in `crates/lab/tests/stories/mended`. It fails without the fix.
